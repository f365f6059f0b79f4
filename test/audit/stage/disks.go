package stage

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

func killAndWipe(n *node) {
	n.kill()
	n.wipe()
}

func (f *fault) emptyDisk() { f.stopFor(0, killAndWipe, f.victim) }

// emptyEach trusts /v1/cluster: each disk goes the moment that nothing is under-replicated.
func (f *fault) emptyEach() {
	for _, n := range f.nodes()[:3] {
		f.newFault("empty", n).emptyDisk()
		f.awaitWhole("empty")
	}
}

// oldDisk kills some nodes, and gives the victim among them the disk that it had two seconds before.
func (f *fault) oldDisk(killed ...*node) {
	f.newFault("copy", f.victim).copyDisk()
	sleep(2)
	f.Began, f.Blocks = record.Now(), len(killed) > 1
	each(killed, (*node).kill)
	f.victim.bringBackCopy()
	f.hold(0, killed, nil)
	f.restart(killed...)
}

func (f *fault) copyDisk() {
	f.victim.copyDisk()
	f.hold(0, []*node{f.victim}, nil)
	f.victim.shunned.Store(false)
}

// trap is for three nodes. One lags, the victim forgets, and the only one that
// knows better is cut off. If the first two worked together, turns would be lost.
func (f *fault) trap(forget func(*node)) {
	knower, laggard := f.others(f.victim)[:1], f.others(f.victim)[1:]
	f.victim.copyDisk()
	split(laggard, f.others(laggard...))
	f.hold(4, nil, laggard)
	f.Began = record.Now()
	split(knower, f.others(knower...))
	f.victim.kill()
	forget(f.victim)
	each(f.others(knower...), func(n *node) { n.filter("flush chain ip audit in;", knower) })
	f.restart(f.victim)
	f.blocking().healAfter(9, f.nodes())
}

// killAllAndEmpty takes no operator, unless there are three nodes and their machines reboot.
func (f *fault) killAllAndEmpty(reboot bool) {
	each(f.nodes(), (*node).kill)
	if reboot {
		each(f.nodes(), (*node).reboot)
	}
	f.victim.wipe()
	f.restart(f.nodes()...)
	if reboot && len(f.nodes()) == 3 {
		sleep(4)
		for _, n := range f.others(f.victim) {
			e := f.status(n)
			f.expect("disks", n.name+" trusts its disk on one witness", false, e.OK())
		}
		for _, n := range f.others(f.victim) {
			o, e := f.keelhaul(context.Background(), n, "vouch"), f.status(n)
			f.expect("operate", "vouch is taken, or no longer needed", true, o.exit == 0 || e.OK(), o.stderr)
		}
	}
	f.blocking().hold(0, nil, nil)
	f.Down = names(f.nodes())
	f.record.Add(record.Event{Kind: record.Outage, Start: f.Began, End: f.Began + record.Second, Fault: &f.Fault})
}

// stayAway keeps a node dead until its replicas have been rebuilt on the others.
func (f *fault) stayAway() {
	f.victim.kill()
	f.during([]*node{f.victim}, nil, func() {
		f.await("disks", "a dead node's replicas are rebuilt elsewhere", 45*time.Second, func() bool {
			e := f.status(f.goodNode())
			keeps := func(m record.Member) bool { return m.Name == f.victim.name && m.Replicas > 0 }
			// With one of four dead, no further node may go. For that the count stays at 1.
			return e.View != nil && e.View.Shards.UnderReplicated == 1 && !slices.ContainsFunc(e.View.Nodes, keeps) &&
				!slices.ContainsFunc(shipments, func(actor string) bool { return slices.Contains(f.placeOf(actor).Replicas, f.victim.name) })
		})
		f.exits("truth", 1, f.goodNode(), "status", "--check")
		f.exits("truth", 1, f.goodNode(), "doctor")
	})
	f.restart(f.victim)
}

// corruptDisk changes a byte in each kilobyte of every file that is larger than
// that. The node may exit 1 once, and must then set its data aside.
func (f *fault) corruptDisk() {
	n := f.victim
	n.kill()
	f.during([]*node{n}, nil, func() {
		must(filepath.WalkDir(n.data(), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			for i := 1 << 10; i < len(content); i += 1 << 10 {
				content[i] ^= 0x10
			}
			return os.WriteFile(path, content, 0o644)
		}))
		must(os.RemoveAll(filepath.Join(n.data(), "set-aside")))
		n.launch(true)
		f.pounce(n, 20)
		f.await("disks", "a node notices that its disk is corrupt", 15*time.Second, func() bool { return !n.running() || n.hasSetAside() })
	})
	if n.mayExit.Store(false); !n.running() {
		f.expect("disks", "the exit code on a corrupt disk", 1, n.process.ProcessState.ExitCode())
		f.restart(n)
	}
	f.await("disks", "a corrupt disk is set aside", 15*time.Second, n.hasSetAside)
}

// fullDisk fills the first node's disk, which the plan has made small. It must exit 1, and keep its data.
func (f *fault) fullDisk() {
	n := f.nodes()[0]
	filler := f.path(n.name, "filler")
	must(os.RemoveAll(filepath.Join(n.data(), "set-aside")))
	n.mayExit.Store(true)
	shell("cat /dev/zero >'%s' || true", filler)
	f.await("disks", "a node whose disk is full exits", 45*time.Second, func() bool {
		for _, shipment := range shipments[:8] { // use up whatever room it has reserved
			f.send(f.goodNode(), f.compose(shipment, "payment", object{"cents": 1, "note": strings.Repeat("n", 50<<10)}), 1000)
		}
		return !n.running()
	})
	f.stopFor(1, func(*node) {
		n.kill()
		f.expect("disks", "the exit code on a full disk", 1, n.process.ProcessState.ExitCode())
		must(os.Remove(filler))
	}, n)
	f.awaitWhole("full")
	f.expect("disks", "a disk that was full is set aside", false, n.hasSetAside())
}

// disks has the faults of a disk, the even split, repair, and a node that moves.
func disks(s *stage) {
	first := s.nodes()[0]
	shell("mkdir '%[1]s'; mount -t tmpfs -o size=256m none '%[1]s'", s.path(first.name))
	s.found()
	s.startShipments()
	s.deal("full", "corrupt", "halve", "stay-away", "corrupt")

	moved := fmt.Sprint(first.ip, "00")
	shell("ip -n %s addr add %s/24 dev eth0", first.name, moved)
	first.flags = append(first.flags, "--listen", moved+":7400")
	s.newFault("move", first).stopFor(1, (*node).kill, first)
	s.awaitWhole("move")
	s.deal("kill")
	s.finish()
}
