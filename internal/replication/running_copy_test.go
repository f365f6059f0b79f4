package replication_test

import (
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memdisk"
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

// Three machines and their copies begin the same boot, and each side commits a write of its own. One copy is then moved
// among the originals while it runs. As their numbers were drawn, none of the three is behind a mark. They must not go on together.
func TestBugRivalLifeGoesOnRunning(t *testing.T) {
	withAndWithoutBackstops(t, three, func(t *testing.T, w *world) {
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("before"))
		var originals []*vfs.MemFS
		for i, n := range w.Nodes {
			n.Crash()
			lower, higher := w.rivals(n)
			if i == 2 {
				lower, higher = higher, lower
			}
			n.FS, originals = lower, append(originals, higher)
		}
		live := func(value string) {
			for _, n := range w.Nodes {
				n.Restart()
			}
			w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			for _, n := range w.Nodes {
				n.Crash()
			}
		}
		live("staging")
		moved := w.Nodes[2].FS
		for i, n := range w.Nodes {
			n.FS = originals[i]
		}
		live("real")
		w.Nodes[2].FS = moved
		for _, n := range w.Nodes {
			n.Restart()
		}
		time.Sleep(15 * time.Second)

		stopped := func(n *rig.Node) bool { return errors.Is(n.Disk.Err(), disk.ErrStale) }
		for _, n := range w.Nodes[:2] {
			if !stopped(n) && !stopped(w.Nodes[2]) { // even if Raft has since made their rows the same
				t.Errorf("an original goes on with %q, and the copy with %q", w.rows(n), w.rows(w.Nodes[2]))
			}
		}
	})
}

// rivals returns two copies of a crashed node's disk, which have each begun the next boot.
func (w *world) rivals(n *rig.Node) (lower, higher *vfs.MemFS) {
	boot := func(seed uint64) (*vfs.MemFS, uint64) {
		files, e := memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{}), env.System(n.Env.Log)
		e.FS, e.Rand = memdisk.Mount(files), env.Seeded(seed, 0)
		d, err := disk.Open(e, "/data", n.IP, disk.WithMemory(4<<20))
		w.Must(err)
		d.TrustUnproven()
		b := d.DB.NewBatch()
		w.Must(errors.Join(d.Sync(b), b.Close(), d.Close()))
		return files, d.Syncs()
	}
	first, a := boot(1)
	second, b := boot(2)
	if a > b {
		return second, first
	}
	return first, second
}

// Copies of three machines commit a write of their own, and only the third has rebooted. The originals commit another, and make
// more syncs. So nobody is behind a mark when that copy is moved among them while it runs. They must not go on together.
func TestBugRunningCopyDiverges(t *testing.T) {
	withAndWithoutBackstops(t, three, func(t *testing.T, w *world) {
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("before"))
		var originals []*vfs.MemFS
		for _, n := range w.Nodes {
			n.Crash()
			originals = append(originals, memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{}))
		}
		live := func(value string, syncs int) {
			for _, n := range w.Nodes {
				n.Restart()
			}
			w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			for _, n := range w.Nodes {
				for range syncs {
					b := n.Disk.DB.NewBatch()
					w.Must(errors.Join(n.Disk.Sync(b), b.Close()))
				}
				n.Crash()
			}
		}
		third := w.Nodes[2]
		third.FS, _ = w.rivals(third)
		live("staging", 0)
		moved, reached := third.FS, third.Disk.Syncs()
		for i, n := range w.Nodes {
			n.FS = originals[i]
		}
		live("real", 50)
		third.FS = moved
		for _, n := range w.Nodes[:2] {
			n.Restart()
			n.Disk.Glimpse(third.Disk.Node(), reached) // as by gossip, which may come before any message
		}
		third.Restart()
		time.Sleep(15 * time.Second)

		stopped := func(n *rig.Node) bool { return errors.Is(n.Disk.Err(), disk.ErrStale) }
		for _, n := range w.Nodes[:2] {
			if !stopped(n) && !stopped(third) && !maps.Equal(w.rows(n), w.rows(third)) {
				t.Errorf("an original goes on with %q, and the copy with %q", w.rows(n), w.rows(third))
			}
		}
	})
}

// All originals run, but the two followers exchange nothing after the snapshots. That may be chance, and here a cut link sees to it.
func TestBugRunningCopyIsKnownOnlyToTheLeader(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.set(w.Prefer(a, rig.Shard), 0, []byte("before"))
		w.each((*rig.Node).Crash)
		live := func(value string) {
			w.each((*rig.Node).Restart)
			w.set(w.Prefer(a, rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			w.each((*rig.Node).Crash)
		}
		w.Net.Cut([]string{b.IP}, []string{c.IP})
		originalA, originalB, originalC := copyOfDisk(a), copyOfDisk(b), copyOfDisk(c)
		live("staging")
		moved := c.FS
		a.FS, b.FS, c.FS = originalA, originalB, originalC
		live("real")
		c.FS = moved
		w.Net.Heal()
		b.Restart()
		c.Restart()
		time.Sleep(20 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(b), w.rows(c))
		}
	})
}

// Since the snapshots b has run only among the originals, and c only among the copies. Neither has made a stamp where the
// other could learn of it, so it does not help to pass on the followers' stamps. Only a could tell, by the one that c has of its copy.
func TestBugRunningCopyNeverMetTheFollower(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.set(w.Prefer(a, rig.Shard), 0, []byte("before"))
		w.each((*rig.Node).Crash)
		live := func(follower *rig.Node, value string) {
			a.Restart()
			follower.Restart()
			w.set(w.Prefer(a, rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			a.Crash()
			follower.Crash()
		}
		original := copyOfDisk(a)
		live(c, "staging")
		a.FS = original
		live(b, "real")
		b.Restart()
		c.Restart()
		time.Sleep(20 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(b), w.rows(c))
		}
	})
}

// Before it rebooted, the copy made more syncs than its original ever did, and its peers fewer than theirs.
// So every disk owns to every number that was heard of it. They must not go on together.
func TestBugRunningCopyOutrunsItsOriginal(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, c := w.Nodes[0], w.Nodes[2]
		w.staging(200, func(*rig.Node) {})
		w.each((*rig.Node).Restart)
		time.Sleep(5 * time.Second)
		if a.Disk.Err() == nil && c.Disk.Err() == nil && !maps.Equal(w.rows(a), w.rows(c)) {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(a), w.rows(c))
		}
	})
}

// The first case, with no stamp from after the snapshots: they are too recent.
func TestBugRunningCopyOutrunsItsOriginalUnstamped(t *testing.T) {
	unstamp := func(w *pb.Message) { w.StampSyncs, w.StampTime = 0, 0 }
	inWorld(t, censored(rig.Config{Nodes: 3, Replicas: 3}, unstamp), func(t *testing.T, w *world) {
		a, c := w.Nodes[0], w.Nodes[2]
		w.staging(200, func(*rig.Node) {})
		w.each((*rig.Node).Restart)
		time.Sleep(5 * time.Second)
		if a.Disk.Err() == nil && c.Disk.Err() == nil && !maps.Equal(w.rows(a), w.rows(c)) {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(a), w.rows(c))
		}
	})
}
