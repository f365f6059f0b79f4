package replication_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// hypervisor takes machines back with their memory.
type hypervisor struct{ busy atomic.Bool }

// rig is at rest: it makes no checks, and so no syncs of its own.
func (h *hypervisor) rig() rig.Config {
	return rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		c.CheckEvery, c.MayPost = time.Hour, func(ident.Node) bool { return !h.busy.Load() }
	}}
}

// snapshot returns a function that takes n back to now, and leaves it cut off.
func (h *hypervisor) snapshot(w *world, n *rig.Node) (revert func()) {
	old, restore := copyOfDisk(n), n.Store.CopyMemory()
	return func() {
		h.busy.Store(true)
		defer h.busy.Store(false)
		n.Crash()
		w.Isolate(n)
		n.FS = old
		n.Restart()
		restore(n.Store)
	}
}

// After b's snapshot c hears from it, and is then cut off for a write that b loses. The sync
// numbers show nothing: either c has heard of no later one, or b has made as many again.
func TestBugRevertedAfterItWasHeard(t *testing.T) {
	for name, story := range map[string]struct{ leader, writes int }{
		"it led, at rest": {1, 0}, "it followed, at rest": {2, 0}, "it makes up its syncs": {1, 8},
	} {
		t.Run(name, func(t *testing.T) {
			var h hypervisor
			inWorld(t, h.rig(), func(t *testing.T, w *world) {
				a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
				l := w.Prefer(w.Nodes[story.leader], rig.Shard)
				time.Sleep(2 * time.Second)
				revert := h.snapshot(w, b)
				w.fill(l, story.writes, 10)
				time.Sleep(2 * time.Second)
				w.Isolate(c)
				w.set(w.Prefer(a, rig.Shard), 1, []byte("on a and b only"))
				a.Crash()
				revert()
				for b.Disk.Syncs() < c.Disk.Mark(b.ID) {
					batch := b.Disk.DB.NewBatch()
					w.Must(errors.Join(b.Disk.Sync(batch), batch.Close()))
				}
				time.Sleep(time.Minute) // so that a clock would have made up for it too
				w.Net.Heal()
				time.Sleep(10 * time.Second)
				if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
					t.Fatal("a replica leads without the last committed write")
				}
				if !errors.Is(b.Disk.Err(), disk.ErrReverted) || c.Disk.Err() != nil {
					t.Fatalf("the reverted node's disk says %v, and its peer's %v", b.Disk.Err(), c.Disk.Err())
				}
				b.Crash()
				b.Reboot()
				w.waitsFor(b, rig.Shard, a)
				a.Restart()
				w.converge(a, b, c)
			})
		})
	}
}

// A leader that was reverted would write other entries under the same term and index.
func TestRevertedLeaderIsNotFollowed(t *testing.T) {
	var h hypervisor
	inWorld(t, h.rig(), func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.Prefer(b, rig.Shard)
		time.Sleep(2 * time.Second)
		then := b.Store.PeerSeqWith(c.ID)
		time.Sleep(2 * time.Second)
		a.Crash()
		h.busy.Store(true)
		c.Store.Connected(b.ID)
		before := c.Store.Replicas()[0]
		c.Store.Receive(b.ID, codec.Encode(&pb.Message{
			Shard: uint32(rig.Shard), Epoch: before.Epoch, Type: int32(raftpb.MsgApp), From: 2, To: 3, Term: before.Term, LogTerm: before.LastTerm, Index: before.LastIndex,
			Entries: []*pb.Entry{{Term: before.Term, Index: before.LastIndex + 1}}, Syncs: b.Disk.Syncs(), Moment: then,
		}))
		if c.Store.Replicas()[0].LastIndex != before.LastIndex {
			t.Error("it took an entry with a peer sequence number that its leader had left behind")
		}
	})
}

func TestNoSoundNodeIsTakenForReverted(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		var ips []string
		for _, n := range w.Nodes {
			ips = append(ips, n.IP)
		}
		for round := range 18 {
			n := w.Nodes[round%3]
			w.Net.Degrade(ips, ips, memnet.Conditions{Delay: 20 * time.Millisecond, Jitter: 100 * time.Millisecond})
			time.Sleep(2 * time.Second)
			switch round / 3 % 3 {
			case 0:
				w.Isolate(n)
				time.Sleep(time.Duration(round+1) * time.Second)
			case 1:
				n.Crash()
				n.Restart()
			case 2:
				n.Crash()
				n.Reboot()
			}
			w.Net.Heal()
			w.fill(w.Prefer(w.Nodes[(round+1)%3], rig.Shard), 2, 10)
			for _, n := range w.Nodes {
				w.Must(n.Disk.Err())
			}
		}
		w.converge(w.Nodes...)
	})
}
