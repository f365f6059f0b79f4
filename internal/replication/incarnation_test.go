package replication_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

func (w *world) sync(n *rig.Node, times int) {
	for range times {
		b := n.Disk.DB.NewBatch()
		w.Must(errors.Join(n.Disk.Sync(b), b.Close()))
	}
}

// gossip has every node hear every other's number, and save it.
func (w *world) gossip() {
	for _, n := range w.Nodes {
		for _, other := range w.Nodes {
			if other != n {
				n.Disk.Witness(other.ID, other.Disk.Syncs())
			}
		}
	}
	time.Sleep(time.Second)
}

// staging lets copies of all machines live a life of their own, and then the originals, with 50 more syncs.
// It leaves all down, the last with the copy's disk, which has rebooted after it made that many syncs.
func (w *world) staging(syncs int, story func(copied *rig.Node)) {
	first, last := w.Nodes[0], w.Nodes[len(w.Nodes)-1]
	w.set(w.Prefer(first, rig.Shard), 0, []byte("before"))
	var originals []*vfs.MemFS
	for _, n := range w.Nodes {
		n.Crash()
		originals = append(originals, copyOfDisk(n))
	}
	w.each((*rig.Node).Restart)
	w.sync(last, syncs)
	last.Crash()
	last.Reboot()
	w.set(w.Prefer(first, rig.Shard), 0, []byte("staging"))
	time.Sleep(time.Second)
	story(last)
	w.each((*rig.Node).Crash)
	moved := last.FS

	for i, n := range w.Nodes {
		n.FS = originals[i]
	}
	w.each((*rig.Node).Restart)
	w.set(w.Prefer(first, rig.Shard), 0, []byte("real"))
	w.each(func(n *rig.Node) { w.sync(n, 50) })
	w.gossip()
	w.each((*rig.Node).Crash)
	last.FS = moved
}

func (w *world) each(do func(*rig.Node)) {
	for _, n := range w.Nodes {
		do(n)
	}
}

func (w *world) areSound(nodes ...*rig.Node) {
	w.t.Helper()
	for _, n := range nodes {
		if err := n.Disk.Err(); err != nil {
			w.t.Fatalf("%s has given up its disk: %v", n.IP, err)
		}
	}
}

func (w *world) isSetAside(n *rig.Node) {
	w.t.Helper()
	w.Await("the copy to be set aside", func() bool { return errors.Is(n.Disk.Err(), disk.ErrStale) })
}

// The copy has the longest log, and would lead. With one original down it cannot be convicted, but the other must not heed it.
func TestRunningCopyIsNotHeededWhileAnOriginalIsDown(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.staging(0, func(copied *rig.Node) {
			for range 3 {
				w.Prefer(b, rig.Shard)
				w.set(w.Prefer(copied, rig.Shard), 1, []byte("staging"))
			}
		})
		a.Restart()
		c.Restart()
		w.waitsFor(c, rig.Shard, b)
		w.areSound(a, c)
		b.Restart()
		w.isSetAside(c)
		w.Leader(rig.Shard, a, b)
		time.Sleep(time.Second)
		w.areSound(a, b)
		if rows := slices.Collect(maps.Values(w.rows(a))); !slices.Equal(rows, []string{"real"}) {
			t.Errorf("an original has %q", rows)
		}
	})
}

// On five nodes it takes the word of one that shares no shard with the copy.
func TestRunningCopyIsConvictedByNodesThatShareNoShard(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 5, Replicas: 3}, func(t *testing.T, w *world) {
		a, b, e := w.Nodes[0], w.Nodes[1], w.Nodes[4]
		w.Prefer(a, rig.Shard)
		w.reshape(a, b, e)
		w.staging(0, func(*rig.Node) {})
		for _, n := range []*rig.Node{a, b, w.Nodes[2], e} {
			n.Restart()
		}
		w.isSetAside(e)
		w.areSound(w.Nodes[:3]...)
	})
}

// loseSyncs has the witnesses alone hear of some syncs of the victims, which lose them. All of those are then down.
func (w *world) loseSyncs(witnesses []*rig.Node, victims ...*rig.Node) {
	w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("kept"))
	time.Sleep(time.Second)
	w.each(w.Isolate)
	for _, v := range victims {
		old := copyOfDisk(v)
		w.sync(v, 5)
		for _, n := range witnesses {
			n.Disk.Witness(v.ID, v.Disk.Syncs())
		}
		v.Crash()
		v.FS = old
	}
	for _, n := range witnesses {
		w.sync(n, 1)
		n.Crash()
	}
	w.Net.Heal()
}

// goesOn checks that all disks are kept, and that each node can lead.
func (w *world) goesOn() {
	w.t.Helper()
	time.Sleep(10 * time.Second)
	w.areSound(w.Nodes...)
	w.each(func(n *rig.Node) { w.set(w.Prefer(n, rig.Shard), 1, []byte(n.IP)) })
	w.converge(w.Nodes...)
}

func TestDisksThatWereClearedWhileTheirWitnessWasAwayAreKept(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 5, Replicas: 5}, func(t *testing.T, w *world) {
		witness, victims := w.Nodes[0], w.Nodes[3:]
		w.loseSyncs(w.Nodes[:1], victims...)
		for _, v := range victims {
			v.Reboot()
		}
		time.Sleep(10 * time.Second)
		witness.Restart()
		w.goesOn()
	})
}

func TestDiskThatWasVouchedForIsKept(t *testing.T) {
	t.Run("against both peers", func(t *testing.T) {
		inWorld(t, three, func(t *testing.T, w *world) {
			a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
			w.loseSyncs(w.Nodes[:2], c)
			c.Reboot()
			c.Store.Vouch()
			a.Restart()
			b.Restart()
			w.goesOn()
		})
	})
	// A restart forgets the vouch. The disk then waits for a member to back it, or for another vouch.
	for _, backer := range []string{"up", "down", "gone"} {
		t.Run("after a restart, with its backer "+backer, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
				w.loseSyncs(w.Nodes[:1], c)
				c.Reboot()
				c.Store.Vouch()
				w.set(w.Prefer(c, rig.Shard), 0, []byte("since"))
				time.Sleep(time.Second)
				c.Crash()
				c.Restart()
				if backer != "up" {
					b.Crash()
				}
				a.Restart()
				if backer != "up" {
					w.waitsFor(c, rig.Shard, b)
					if backer == "gone" {
						c.Store.Vouch()
						w.Leader(rig.Shard, a, c)
					}
					b.Restart()
				}
				w.goesOn()
			})
		})
	}
}

// Two originals have rebooted, and a copy's marks of their earlier boot are of their copies. Its word alone convicts neither.
func TestOneNodeThatKnewOtherDisksConvictsNone(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.loseSyncs(w.Nodes[2:], a, b)
		b.Restart()
		a.Reboot()
		time.Sleep(time.Second)
		b.Crash()
		b.Reboot()
		c.Restart()
		w.goesOn()
	})
}

// A boot that nobody saw begin speaks first, as the leader of a later term.
func TestNewBootIsNotHeededUntilItHasAnswered(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, c := w.Nodes[0], w.Nodes[2]
		lead := w.Prefer(a, rig.Shard)
		w.gossip()
		c.Crash()
		time.Sleep(time.Second)
		a.Store.Receive(c.ID, codec.Encode(&pb.Message{
			Shard: uint32(rig.Shard), Epoch: lead.Descriptor().Epoch, From: 3, To: 1, Type: int32(raftpb.MsgHeartbeat), Term: 100, Syncs: 1 << 50,
		}))
		time.Sleep(time.Second)
		if lead.Over() {
			t.Error("the leader has made way for a boot that may be a copy's")
		}
	})
}

// A sound disk reboots more often than its peer remembers, which hears of that only by gossip.
func TestSoundDiskOwnsToManyBoots(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 2, Replicas: 2}, func(t *testing.T, w *world) {
		a, b := w.Nodes[0], w.Nodes[1]
		w.set(w.Prefer(a, rig.Shard), 0, []byte("before"))
		w.gossip()
		w.Isolate(b)
		for range 17 {
			b.Crash()
			b.RebootUnseen()
			a.Disk.Glimpse(b.ID, b.Disk.Syncs())
		}
		if a.Disk.Unowned(b.ID) == 0 {
			t.Fatal("the story failed: the peer has nothing to ask")
		}
		w.Net.Heal()
		w.goesOn()
	})
}

// Only a peer that has seen it start spares a disk on two nodes. To wait would let a copy pass once the original restarts.
func TestRunningCopyIsConvictedByItsOnlyPeer(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 2, Replicas: 2}, func(t *testing.T, w *world) {
		w.staging(0, func(*rig.Node) {})
		w.each((*rig.Node).Restart)
		w.isSetAside(w.Nodes[1])
		w.areSound(w.Nodes[0])
	})
}
