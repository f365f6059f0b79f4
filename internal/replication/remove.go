package replication

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// errRemoved stops the applier of a replica that comes upon its own removal in
// the log. It never applies that entry, and waits for the directory to have it dropped. It
// no longer leads, but it still votes: the others count it until they too learn
// that the removal is committed, and their leader may die before they do.
var errRemoved = errors.New("removed from its group")

var errNotStarted = errors.New("this node's disk is not verified yet")

// Drop deletes this node's replica of a shard, given that the shard's
// descriptor of that generation has none here. A newer replica is left alone.
func (s *Store) Drop(shard ident.Shard, generation uint64) error {
	return s.rebuild(func() error {
		g := s.group(shard)
		if g == nil || g.status().Generation >= generation {
			return nil
		}
		s.shut(g)
		b := s.Disk.DB.NewBatch()
		defer b.Close()
		clearSpans(b, Span{rowKey(shard, 0), rowKey(shard, rowTombstone)}, logSpan(shard))
		clearSpans(b, g.machine.Spans(g.desc)...)
		// A snapshot still on its way must not bring the replica back without its vote.
		put(b, rowKey(shard, rowTombstone), &pb.Tombstone{Epoch: g.epoch, Replica: g.id})
		return s.fatal(s.Disk.Sync(b))
	})
}

// Recover makes this node the only voter of a shard that has lost its majority
// for good, with whatever its replica holds, or with nothing if it has none.
// Turns that only the lost replicas had are gone, so only an operator may ask.
func (s *Store) Recover(shard ident.Shard, r ident.Range, generation uint64, epoch uint32) error {
	return s.rebuild(func() (err error) {
		if !s.started.Load() {
			return errNotStarted
		}
		g := s.group(shard)
		if g != nil && g.epoch >= epoch {
			return nil // done before
		}
		b := s.Disk.DB.NewBatch()
		defer b.Close()
		rows := newborn(Descriptor{Shard: shard, Range: r, NextReplica: 1}, nil)
		if g != nil {
			s.shut(g)
			if rows, err = load(s.Disk.DB, shard); err != nil {
				return s.fatal(err)
			}
			rows.desc.Range.End = min(rows.desc.Range.End, r.End)
		} else if other := s.overlapping(rows.desc); other != nil {
			return fmt.Errorf("shard %d on this node still covers slices of shard %d", other.shard, shard)
		} else {
			clearSpans(b, s.machine(shard).Spans(rows.desc)...)
		}

		// Alone, it elects itself and commits its whole log. Changes of
		// membership in there no longer fit the descriptor, and do nothing.
		d := &rows.desc
		d.Generation, d.Epoch = max(generation, d.Generation+1), epoch
		d.Replicas = []Replica{{ID: d.NextReplica, Node: s.self}}
		d.NextReplica++
		rows.hard.Term, rows.hard.Vote = rows.hard.Term+1, 0
		if err := errors.Join(rows.put(b), s.Disk.Sync(b)); err != nil {
			return s.fatal(err)
		}
		s.Env.Log.Warn("shard recovered by force; turns may be lost", "shard", shard, "epoch", epoch)
		return s.fatal(s.open(shard))
	})
}

// overlapping finds a replica of another shard that covers some of d's slices.
func (s *Store) overlapping(d Descriptor) *group {
	for {
		groups := s.all()
		for _, g := range groups {
			if g.shard != d.Shard && g.status().Range.Overlaps(d.Range) {
				return g
			}
		}
		if s.count() == len(groups) {
			return nil
		}
		// A split moved slices to a replica that the list lacked.
	}
}

// fatal takes the node out if err is set.
func (s *Store) fatal(err error) error {
	if err != nil {
		s.Disk.Fail(err)
	}
	return err
}
