package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/test/checker"
)

// Three nodes have no peer to spare for the check of a restarted disk. Chance rarely
// lines up the faults that try this, so each run on three ends with one of these rounds.

// restartStream is a random stream that no machine has.
const restartStream = 1 << 32

// plot draws a round, given the three nodes in some order.
type plot func(s *Scenario, r *rand.Rand, a, b, c int) Round

var restarts = []struct {
	name string
	draw plot
}{
	{"crash with one down", withOneDown(kindNamed("kill"))},
	{"clean stop with one down", withOneDown(kindNamed("graceful stop"))},
	{"planned reboot with one down", rebootWithOneDown},
	{"kill all and wipe one", alone(&Kind{name: "kill all, wipe one", exclusive: true, losesDisk: true, do: killAllAndWipeOne})},
	{"old copy beside its page", besideLaggard(&Kind{name: "old disk, same boot", exclusive: true, losesDisk: true, do: restoreAfter((*machine).kill)})},
	{"old copy after a reboot", besideLaggard(&Kind{name: "old disk, new boot", exclusive: true, losesDisk: true, do: restoreAfter((*machine).powerOff)})},
	{"storm of restarts", stormOfRestarts},
}

// plannedReboot leaves a copy of the disk from the clean stop, for a later fault to restore.
var plannedReboot = &Kind{name: "planned reboot", victims: one, exclusive: true, reboots: true, do: downBy(func(m *machine) {
	stopGracefully(m)
	m.disk.backUp()
	m.powerOff()
})}

func kindNamed(name string) *Kind {
	return catalogue[slices.IndexFunc(catalogue, func(k *Kind) bool { return k.name == name })]
}

func (s *Scenario) drawRestart(r *rand.Rand) Round {
	n := r.Perm(3)
	return pick(r, restarts...).draw(s, r, n[0], n[1], n[2])
}

func faultAt(r *rand.Rand, k *Kind, at, length time.Duration, victims ...int) Fault {
	return Fault{Kind: k, Victims: victims, At: at, For: length, MidSync: r.IntN(2) == 0, Seed: r.Uint64()}
}

// withOneDown keeps a away for longer than the actors may wait after b is struck.
func withOneDown(strike *Kind) plot {
	return func(_ *Scenario, r *rand.Rand, a, b, _ int) Round {
		const latest = 4 * time.Second
		down := pick(r, kindNamed("kill"), kindNamed("power loss"))
		return Round{Faults: []Fault{
			{Kind: down, Victims: []int{a}, At: time.Second, For: latest + checker.ResumeWithin + 2*time.Second},
			faultAt(r, strike, between(r, time.Second+time.Millisecond, latest), between(r, 0, time.Second), b),
		}}
	}
}

// rebootWithOneDown leaves one disk that is known to be current, so the actors must wait until a is back.
func rebootWithOneDown(s *Scenario, r *rand.Rand, a, b, c int) Round {
	round := withOneDown(plannedReboot)(s, r, a, b, c)
	reboot, waiting := round.Faults[1], *plannedReboot
	waiting.do = func(k *strike) {
		plannedReboot.do(k)
		time.Sleep(5 * time.Second)
		err := k.request(http.MethodGet, k.machines[0].url()+"/readyz", time.Second, nil, nil)
		if err == nil || !strings.Contains(err.Error(), "none yet from "+nodeName(a)) {
			k.fail(fmt.Errorf("%s should be waiting for %s, and says: %v", nodeName(b), nodeName(a), err))
		}
	}
	reboot.Kind = &waiting
	round.Faults[0].For = reboot.At + 9*time.Second
	round.Faults[0].Kind = outlasting(round.Faults[0].Kind, b)
	return Round{Storm: true, Faults: []Fault{round.Faults[0], reboot}}
}

// outlasting has a kill or a power loss go on until another machine's fault has ended too.
// A clean stop takes up to 12 s if a peer is behind, so no fixed length would do.
func outlasting(down *Kind, other int) *Kind {
	longer, stop := *down, (*machine).kill
	if down.reboots {
		stop = (*machine).powerOff
	}
	longer.do = func(k *strike) {
		k.each(stop)
		k.wait()
		busy := k.simulation.machines[other].busy
		busy <- struct{}{}
		<-busy
		k.each((*machine).start)
	}
	return &longer
}

func alone(k *Kind) plot {
	return func(_ *Scenario, r *rand.Rand, a, b, c int) Round {
		return Round{Faults: []Fault{faultAt(r, k, time.Second, between(r, 0, 2*time.Second), a, b, c)}}
	}
}

// besideLaggard has a and b commit without c. Then a goes, and b comes back old beside c.
func besideLaggard(restore *Kind) plot {
	return func(_ *Scenario, r *rand.Rand, a, b, c int) Round {
		const trap = 7 * time.Second
		return Round{Storm: true, Faults: []Fault{
			{Kind: pick(r, kindNamed("cut"), kindNamed("kill")), Victims: []int{c}, For: trap + 100*time.Millisecond},
			{Kind: kindNamed("kill"), Victims: []int{a}, At: trap, For: 10 * time.Second},
			{Kind: restore, Victims: []int{b}, At: trap, For: between(r, 0, time.Second)},
		}}
	}
}

func stormOfRestarts(s *Scenario, r *rand.Rand, _, _, _ int) Round {
	kinds := each([]string{"kill", "kill all", "graceful stop", "power loss", "cut", "old disk", "empty disk"}, kindNamed)
	return s.drawStorm(r, append(kinds, plannedReboot))
}

func killAllAndWipeOne(k *strike) {
	k.each((*machine).kill)
	pick(k.rand, k.machines...).changeDisk((*disk).wipe)
	k.wait()
	k.each((*machine).start)
}

func restoreAfter(stop func(*machine)) func(*strike) {
	return downBy(func(m *machine) {
		stop(m)
		m.changeDisk((*disk).restoreLatest)
	})
}
