package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// applyLoop applies committed entries, on leader and followers alike. So the
// next host of a shard has next to nothing to replay: see lazy.go.
func (g *group) applyLoop() {
	defer close(g.applyDone)
	var work []*raftpb.Message
	for range g.applyWake {
		if g.dropCache.Swap(false) {
			g.cache = nil
		}
		work = work[:0]
		if !g.do(func() {
			if !g.appliesAfterFetches() {
				work, g.toApply = g.toApply, work
			}
		}) {
			return
		}
		slicer := admission.Slicer{Queue: g.store.Queue}
		for _, m := range work {
			if err := g.applyAll(m.Entries, &slicer); errors.Is(err, errRemoved) {
				g.do(func() { g.removed = true })
				return
			} else if err != nil {
				g.do(func() { g.fail(err) })
				return
			}
			if !g.do(func() {
				g.applying -= sizeOf(m.Entries)
				g.release(m.Responses...)
				wake.Up(g.progressed)
			}) {
				return
			}
		}
		clear(work)
	}
}

// applyAll applies consecutive entries, and reads those of which it has only stubs.
func (g *group) applyAll(entries []*raftpb.Entry, slicer *admission.Slicer) error {
	each := func(some []*raftpb.Entry) error {
		for _, e := range some {
			if g.atLeisure.Load() {
				slicer.Step()
			}
			if err := g.apply(e); err != nil {
				return fmt.Errorf("apply entry %d: %w", e.GetIndex(), err)
			}
		}
		entries = entries[len(some):]
		return nil
	}
	for len(entries) > 0 && isStub(entries[0]) {
		lo := entries[0].GetIndex()
		g.mu.Lock()
		hi, bytes := g.entries.piece(lo)
		g.mu.Unlock()
		release, _ := g.store.memory.read.reserve(context.Background(), bytes) // its holders wait only for this node
		loaded, err := g.entries.load(lo, min(hi, lo+uint64(countStubs(entries))), bytes)
		if err == nil {
			err = each(loaded)
		}
		if release(); err != nil {
			return err
		}
	}
	return each(entries)
}

// countStubs counts the stubs, which come before any entry that was in memory.
func countStubs(entries []*raftpb.Entry) int {
	return sort.Search(len(entries), func(i int) bool { return !isStub(entries[i]) })
}

// DropCaches has every machine start again from an empty cache.
func (s *Store) DropCaches() {
	for _, g := range s.groups.all() {
		g.dropCache.Store(true)
		wake.Up(g.applyWake)
	}
}

// effect is what applying an entry does beyond its rows.
type effect struct {
	result any // for the proposer
	// born is a shard whose first rows the entry wrote.
	born ident.Shard
	// adopt, if set, runs under the group's lock as the entry comes to count as applied.
	adopt func()
}

// apply writes an entry's rows together with the applied mark. The write is
// not synced: a majority has synced the entry, and a crash only repeats it.
func (g *group) apply(e *raftpb.Entry) error {
	if o := g.store.Observer; o != nil {
		o.Applied(GroupID{g.shard, g.epoch}, e)
	}
	db := g.store.Disk.DB
	tx := Tx{Read: db, Write: db.NewBatch(), Descriptor: &g.desc, Meta: g.applied.Meta, Cache: g.cache, CacheBytes: g.store.groups.share(g.store.CacheBytes)}
	tx.Opening, tx.room.memory = g.opening, g.store.memory
	defer tx.room.release()
	defer tx.Write.Close()
	tx.Write.Applies(g.shard, e.GetIndex(), appendEntryHeader(make([]byte, 0, 48), e), e.Data)
	eff, err := g.run(&tx, e)
	if err != nil {
		return err
	}
	if err := g.trail.note(&tx, g.applied, e.GetTerm()); err != nil {
		return err
	}
	g.cache = tx.Cache
	mark := &pb.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Meta: tx.Meta, Purge: g.applied.Purge}
	g.mu.Lock()
	mark.Sum = uint64(g.entries.sum(mark.Index))
	g.mu.Unlock()
	if tx.purgesLog {
		mark.Purge = mark.Index
	}
	put(tx.Write, rowKey(g.shard, rowApplied), mark)
	// A compaction holds a block of each flush that it is behind by, and a block is as large as its
	// row. Nothing else slows a follower for that. So the larger a write, the less debt it may add to.
	g.store.Disk.AwaitDebt(g.store.ctx, tx.Write.Len(), g.store.Memory)
	if err := tx.Write.Commit(); err != nil {
		return err
	}
	tx.room.release() // before anything that takes a lock

	if eff.born != 0 {
		if err := g.store.open(eff.born); err != nil {
			return err
		}
	}
	if done := g.reach(mark, eff.adopt); done != nil {
		done(eff.result, nil)
	}
	return nil
}

// reach notes that the log is applied up to mark, even if the replica is
// stopping, and returns the callback of the proposal there, if any.
func (g *group) reach(mark *pb.Mark, adopt func()) (done func(any, error)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applied = mark
	if g.checkLease(); g.lead != nil {
		done = g.lead.claim(mark.Index)
	}
	if adopt != nil {
		adopt() // before any reader passes: a split ends the Lead
	}
	if g.lead != nil {
		g.lead.barriers.pass(mark.Index)
	}
	return done
}

func (g *group) run(tx *Tx, e *raftpb.Entry) (eff effect, err error) {
	if e.GetType() != raftpb.EntryNormal {
		return g.applyChange(tx, e)
	}
	var c pb.Command
	if err := c.UnmarshalVTUnsafe(e.Data); err != nil {
		return eff, fmt.Errorf("%w: %v", disk.ErrCorrupt, err)
	}
	switch kind := c.Kind.(type) {
	case *pb.Command_Machine:
		eff.result, err = g.machine.Apply(tx, kind.Machine)
	case *pb.Command_Split:
		return g.applySplit(tx, kind.Split)
	case *pb.Command_Resume:
		tx.Meta = slices.Clone(kind.Resume.Meta)
	case *pb.Command_Check:
		g.startCheck(e.GetIndex(), kind.Check.From)
	default:
		if len(e.Data) > 0 {
			return eff, errors.New("it is of a kind that this version does not know; upgrade this node")
		}
		eff.adopt = func() { // a new leader's first entry, or the one of [group.confirmed]
			g.reviewLead()
			g.reachedTerm()
		}
	}
	return eff, err
}
