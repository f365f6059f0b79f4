package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
)

// catalogue lists the faults that a scenario draws from. Changing it changes
// what every seed means.
var catalogue = []*Kind{
	{name: "kill", victims: one, exclusive: true, do: downBy((*machine).kill)},
	{name: "kill all", victims: all, exclusive: true, do: downBy((*machine).kill)},
	{name: "power loss", victims: one, exclusive: true, reboots: true, do: downBy((*machine).powerOff)},
	{name: "power loss of some", victims: some, exclusive: true, reboots: true, do: downBy((*machine).powerOff)},
	{name: "power loss of all", victims: all, exclusive: true, reboots: true, do: downBy((*machine).powerOff)},
	{name: "graceful stop", victims: one, exclusive: true, do: downBy(stopGracefully)},
	{name: "pause", victims: one, exclusive: true, do: pause},

	{name: "empty disk", minNodes: 3, victims: one, exclusive: true, reboots: true, losesDisk: true, do: swapDisk((*disk).wipe)},
	{name: "old disk", minNodes: 3, victims: one, exclusive: true, reboots: true, losesDisk: true, do: swapDisk((*disk).restore)},
	{name: "failing syncs", victims: one, exclusive: true, reboots: true, do: breakDisk(func(d *disk, on bool) { d.failSyncs = on })},
	{name: "full disk", victims: one, exclusive: true, reboots: true, do: breakDisk(func(d *disk, on bool) { d.full = on })},
	{name: "stalled disk", victims: one, exclusive: true, do: stallDisk},

	{name: "cut", minNodes: 2, victims: few, minority: true, do: func(k *strike) {
		k.impair(k.For, func() { k.net.Cut(k.victims, k.others) })
	}},
	{name: "cut outbound", minNodes: 2, victims: few, minority: true, do: func(k *strike) {
		k.impair(k.For, func() { k.net.CutOneWay(k.victims, k.others) })
	}},
	{name: "cut inbound", minNodes: 2, victims: few, minority: true, do: func(k *strike) {
		k.impair(k.For, func() { k.net.CutOneWay(k.others, k.victims) })
	}},
	{name: "partial cut", minNodes: 3, victims: one, do: cutPartly},
	{name: "flapping", minNodes: 2, victims: few, do: flap},
	{name: "loss", minNodes: 2, victims: some, do: degrade(memnet.Conditions{Jitter: 10 * time.Millisecond, Loss: 0.25})},
	{name: "delay", minNodes: 2, victims: some, do: degrade(memnet.Conditions{Jitter: 600 * time.Millisecond, Repeat: 0.2})},
	{name: "resets", victims: some, do: reset},

	{name: "clock step", victims: some, do: stepClocks},
}

var lyingGossip = &Kind{name: "lying gossip", do: func(k *strike) {
	k.lying.Store(true)
	k.wait()
	k.lying.Store(false)
}}

func one(*rand.Rand, int) int          { return 1 }
func few(r *rand.Rand, nodes int) int  { return 1 + r.IntN(nodes/2) } // never a majority
func some(r *rand.Rand, nodes int) int { return 1 + r.IntN(nodes) }
func all(_ *rand.Rand, nodes int) int  { return nodes }

func downBy(stop func(*machine)) func(*strike) {
	return func(k *strike) {
		k.each(stop)
		k.wait()
		k.each((*machine).start)
	}
}

func stopGracefully(m *machine) {
	m.process.terminate()
	select {
	case <-m.process.exited:
	case <-time.After(15 * time.Second):
		m.sim.fail(fmt.Errorf("%s had not stopped 15 s after it was asked to", m.name))
	}
	m.kill()
}

func pause(k *strike) {
	m := k.machines[0]
	m.process.gate.Close()
	k.net.Freeze(m.ip)
	k.wait()
	k.net.Thaw(m.ip)
	// Work takes no time here, so the ticks that are overdue would win every race. A real process wakes in any order.
	for k.Pressure && m.process.gate.Release(k.rand.IntN(1000)) {
		time.Sleep(between(k.rand, 0, 10*time.Millisecond))
	}
	m.process.gate.Open()
}

func swapDisk(swap func(*disk)) func(*strike) {
	return downBy(func(m *machine) {
		pick(m.rand, m.kill, m.powerOff)()
		m.changeDisk(swap)
	})
}

// breakDisk expects the node to stop, and reboots its machine after the repair.
// What a failed sync did not save is gone then.
func breakDisk(set func(d *disk, broken bool)) func(*strike) {
	return func(k *strike) {
		m := k.machines[0]
		m.process.mayFail.Store(true)
		m.disk.edit(func() { set(m.disk, true) })
		k.wait()
		m.powerOff()
		m.disk.edit(func() { set(m.disk, false) })
		m.start()
	}
}

func stallDisk(k *strike) {
	d := k.machines[0].disk
	d.edit(func() { d.stalledTill = time.Now().Add(k.For) })
	k.wait()
}

// cutPartly leaves the victim some peers, through which gossip still hears of it.
func cutPartly(k *strike) {
	lost := slices.Clone(k.others)
	k.rand.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	lost = lost[:1+k.rand.IntN(len(lost)-1)]
	k.log.Warn("cut off from", "addresses", lost)
	k.impair(k.For, func() { k.net.Cut(k.victims, lost) })
}

func flap(k *strike) {
	period := pick(k.rand, 300*time.Millisecond, time.Second, 3*time.Second)
	for end := time.Now().Add(k.For); time.Now().Before(end); {
		k.impair(between(k.rand, 0, period), func() { k.net.Cut(k.victims, k.others) })
		time.Sleep(between(k.rand, 0, period))
	}
}

func degrade(c memnet.Conditions) func(*strike) {
	return func(k *strike) {
		everyone := slices.Concat(k.victims, k.others)
		k.impair(k.For, func() {
			k.net.Degrade(k.victims, everyone, c)
			k.net.Degrade(everyone, k.victims, c)
		})
	}
}

func reset(k *strike) {
	for end := time.Now().Add(k.For); time.Now().Before(end); time.Sleep(between(k.rand, 0, 400*time.Millisecond)) {
		k.net.Reset(pick(k.rand, k.victims...))
	}
}

// stepClocks goes as far as past the retention, which must not make ids expire.
func stepClocks(k *strike) {
	most := pick(k.rand, time.Second, time.Second, 5*time.Second, 30*24*time.Hour)
	k.each(func(m *machine) { m.setClock(between(k.rand, -most, most)) })
	k.wait()
	k.each(func(m *machine) { m.setClock(0) })
}
