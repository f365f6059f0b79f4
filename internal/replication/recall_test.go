package replication_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// bench keeps one node from leading. It still votes, and answers for what it has.
type bench struct{ node atomic.Uint64 }

type benchAdvisor struct {
	replication.Advisor
	bench *bench
	self  ident.Node
}

func (a benchAdvisor) Fit() bool { return a.bench.node.Load() != uint64(a.self) }

func (b *bench) rig(nodes, replicas, logBytes int) rig.Config {
	return rig.Config{Nodes: nodes, Replicas: replicas, Tune: func(c *replication.Config) {
		c.Advisor, c.LogBytes = benchAdvisor{c.Advisor, b, c.Disk.Node()}, logBytes
	}}
}

func copyOfDisk(n *rig.Node) *vfs.MemFS { return memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{}) }

// waitsFor checks that a shard finds no leader, and that n says whom it is waiting for.
func (w *world) waitsFor(n *rig.Node, shard ident.Shard, awaited ...*rig.Node) {
	w.t.Helper()
	time.Sleep(10 * time.Second)
	if i := slices.IndexFunc(w.Nodes, func(n *rig.Node) bool { return n.Lead(shard) != nil }); i >= 0 {
		w.t.Fatalf("%s leads shard %d without its last write", w.Nodes[i].IP, shard)
	}
	waits := n.Store.Unsure()
	if len(waits) != 1 || waits[0].Shard != shard || !slices.Equal(waits[0].For, rig.IDs(awaited...)) {
		w.t.Fatalf("%s waits for %v, and not for %v in shard %d", n.IP, waits, rig.IDs(awaited...), shard)
	}
}

// forget leaves the last write on a alone, and b on a copy from before it. Both are down.
func (w *world) forget(a, b, c *rig.Node) {
	l := w.Prefer(a, rig.Shard)
	w.Isolate(c)
	old := copyOfDisk(b)
	w.set(l, 1, []byte("on a and b only"))
	a.Crash()
	b.Crash()
	b.FS = old
	w.Net.Heal()
}

func TestUnsureReplicaWaitsForEveryOtherVoter(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.forget(a, b, c)
		b.Reboot()
		w.waitsFor(b, rig.Shard, a)
		b.Crash()
		b.Restart() // its page would agree by now
		w.waitsFor(b, rig.Shard, a)
		a.Reboot()
		w.converge(a, b, c)
	})
}

func TestRecalledLogOutlivesItsWitnessAndARestart(t *testing.T) {
	var benched bench
	inWorld(t, benched.rig(3, 3, 0), func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.forget(a, b, c)
		benched.node.Store(uint64(a.ID))
		a.Restart()
		b.Reboot()
		w.waitsFor(b, rig.Shard, a)
		a.Crash()
		b.Crash()
		b.Restart()
		w.waitsFor(b, rig.Shard, a)
		benched.node.Store(0)
		a.Restart()
		w.converge(a, b, c)
	})
}

func TestVouchEndsTheWaitOfAnUnsureReplica(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.set(w.Prefer(a, rig.Shard), 1, []byte("kept"))
		a.Crash()
		b.Crash()
		b.Reboot()
		w.waitsFor(b, rig.Shard, a)
		b.Store.Vouch()
		w.Leader(rig.Shard, b, c)
		b.Crash()
		b.Restart()
		w.Leader(rig.Shard, b, c)
		w.converge(b, c)
	})
}

// The copy is from before a split, so the upper half's replica seems new to it.
func TestReplicaThatWasLostFromADiskComesBackUnsure(t *testing.T) {
	const right, middle = 2, ident.Slices / 2
	for name, logBytes := range map[string]int{"by the log": 0, "by a snapshot": 1 << 10} {
		t.Run(name, func(t *testing.T) {
			var benched bench
			inWorld(t, benched.rig(3, 3, logBytes), func(t *testing.T, w *world) {
				a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
				whole := w.Prefer(a, rig.Shard)
				time.Sleep(time.Second)
				w.Isolate(c)
				old := copyOfDisk(b)
				w.Must(whole.Split(t.Context(), middle, right))
				if logBytes == 0 {
					old = copyOfDisk(b) // which has the entry, and has not applied it
				}
				w.Net.Heal()
				lower, upper := w.Prefer(a, rig.Shard), w.Prefer(a, right)
				if logBytes > 0 {
					w.set(lower, 1, bytes.Repeat([]byte("l"), 4<<10))
				}
				w.converge(a, b, c)
				time.Sleep(2 * time.Second)
				w.Isolate(c)
				w.set(upper, middle, []byte("on a and b only"))
				a.Crash()
				b.Crash()
				b.FS = old
				w.Net.Heal()

				benched.node.Store(uint64(a.ID))
				a.Restart()
				b.Reboot()
				w.waitsFor(b, right, a)
				if copied := snapshots(b) > 0; copied != (logBytes > 0) {
					t.Errorf("it had a snapshot: %v", copied)
				}
				benched.node.Store(0)
				w.converge(a, b, c)
			})
		})
	}
}

// The copy names a, b and c. Both others answer, but the group has since put d in a's place.
func TestUnsureReplicaAsksTheVotersThatItHasForgotten(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 4, Replicas: 3}, func(t *testing.T, w *world) {
		b, c, d := w.Nodes[1], w.Nodes[2], w.Nodes[3]
		w.Prefer(b, rig.Shard)
		old := copyOfDisk(b)
		w.reshape(b, c, d)
		l := w.Prefer(d, rig.Shard)
		time.Sleep(time.Second)
		w.Isolate(c)
		w.set(l, 1, []byte("on b and d only"))
		b.Crash()
		d.Crash()
		b.FS = old
		w.Net.Heal()
		b.Reboot()
		w.waitsFor(b, rig.Shard, d)
		d.Restart()
		w.converge(b, c, d)
	})
}

func TestOfFiveReplicasThreeThatAreSureAreEnough(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 5, Replicas: 5}, func(t *testing.T, w *world) {
		n := w.Nodes
		w.set(w.Prefer(n[0], rig.Shard), 1, []byte("before"))
		n[0].Crash()
		n[1].Crash()
		n[1].Reboot()
		w.Await("it to be sure", func() bool { return len(n[1].Store.Unsure()) == 0 })
		n[2].Crash()
		_, l := w.Leader(rig.Shard, n[1], n[3], n[4])
		w.set(l, 2, []byte("with its vote"))
	})
}

// Of the three that have a write, two go back. The third is down.
func TestReplicasThatAreUnsureDoNotClearEachOther(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 5, Replicas: 5}, func(t *testing.T, w *world) {
		n := w.Nodes
		l := w.Prefer(n[0], rig.Shard)
		w.Isolate(n[3])
		w.Isolate(n[4])
		first, second := copyOfDisk(n[1]), copyOfDisk(n[2])
		w.set(l, 1, []byte("on three only"))
		for _, n := range n[:3] {
			n.Crash()
		}
		n[1].FS, n[2].FS = first, second
		w.Net.Heal()
		n[1].Reboot()
		n[2].Reboot()
		w.waitsFor(n[1], rig.Shard, n[0])
		n[0].Restart()
		w.converge(n...)
	})
}

// The leader sends entries before it has synced them, so any replica may end up with the longest log.
func TestGroupThatLostAllPowerRecallsAndGoesOn(t *testing.T) {
	for name, size := range map[string]int{"one": 1, "two": 2, "three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: size, Replicas: size}, func(t *testing.T, w *world) {
				for round := range 3 {
					leader, l := w.Leader(rig.Shard)
					w.fill(l, 10+round, 10)
					leader.DelaySyncs(time.Second)
					l.Propose(cellKey(ident.Slices-1), func(any, error) {})
					time.Sleep(50 * time.Millisecond)
					leader.Crash()
					leader.DelaySyncs(0)
					for _, n := range w.Nodes {
						if n != leader {
							n.Crash()
						}
					}
					for _, n := range w.Nodes {
						n.Reboot()
					}
					w.converge(w.Nodes...)
				}
			})
		})
	}
}

// Here b is trusted as it is, like a process that went back together with its disk.
func TestRevertedNodeIsToldBeforeItCountsAVote(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(b, rig.Shard)
		old := copyOfDisk(b)
		w.fill(l, 8, 10)
		l = w.Prefer(a, rig.Shard)
		w.Isolate(c)
		w.set(l, 1, []byte("on a and b only"))
		a.Crash()
		b.Crash()
		b.FS = old
		w.Net.Heal()
		b.Restart()
		w.Await("the disk to be condemned", func() bool { return errors.Is(b.Disk.Err(), disk.ErrStale) })
		if c.Lead(rig.Shard) != nil || c.Disk.Err() != nil {
			t.Errorf("its peer was elected or condemned: %v", c.Disk.Err())
		}
	})
}

// Its new boot puts it above every mark, so only its log gives it away.
func TestOldDiskThatRebootedIsCaughtByItsLeader(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l, n := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		old := copyOfDisk(n)
		w.fill(l, 4, 10)
		w.converge(n)
		n.Crash()
		n.FS = old
		n.Reboot()
		w.Await("the disk to be condemned", func() bool { return errors.Is(n.Disk.Err(), disk.ErrStale) })
	})
}
