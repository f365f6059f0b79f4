package replication

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// errRemoved stops the applier of a replica that comes upon its own removal in
// the log. It never applies that entry, and waits for the directory to have it dropped. It
// no longer leads, but it still votes: the others count it until they too learn
// that the removal is committed, and their leader may die before they do.
var errRemoved = errors.New("removed from its group")

var errNotStarted = errors.New("this node's disk is not verified yet")

// Drop deletes this node's replica of a shard, given that the shard's descriptor
// of that range and generation has none here. A newer replica is left alone.
func (s *Store) Drop(shard ident.Shard, r ident.Range, generation uint64) error {
	return s.rebuild(func() error {
		g := s.groups.get(shard)
		if g == nil || g.status().Generation >= generation {
			return nil
		}
		return s.drop(g, r.End)
	})
}

// Disband makes a remnant of all of an obsolete replica, so that several shards can take its slices.
func (s *Store) Disband(shard ident.Shard) error {
	return s.rebuild(func() error {
		g := s.groups.get(shard)
		if g == nil || shard == ident.Directory || !s.isObsolete(g.status().Descriptor) {
			return nil
		}
		return s.drop(g, g.status().Range.Start)
	})
}

// Vacate makes a remnant of all of a replica that missed a split, given that the shard's descriptor of that
// range and generation has none here. It deletes no row of the machine's, and frees the slices for the other half.
func (s *Store) Vacate(shard ident.Shard, r ident.Range, generation uint64) error {
	return s.rebuild(func() error {
		g := s.groups.get(shard)
		if g == nil || g.status().Generation >= generation || g.status().Range.End <= r.End {
			return nil
		}
		return s.drop(g, r.Start)
	})
}

// drop deletes a replica, and leaves its slices from end onwards as a remnant.
func (s *Store) drop(g *group, end ident.Slice) error {
	s.shut(g)
	b := s.Disk.DB.NewBatch()
	defer b.Close()
	clearSpans(b, Span{Start: rowKey(g.shard, 0), End: rowKey(g.shard, rowTombstone)}, lineageSpan(g.shard))
	clearLog(b, g.shard)
	purgeSpans(b, disk.EntrySpan(g.shard))
	own := g.desc
	if own.Range.End = min(own.Range.End, end); g.shard == ident.Directory || own.Range.Start < own.Range.End {
		clearSpans(b, g.machine.Spans(own)...)
		purgeSpans(b, g.machine.Spans(own)...)
	}
	if err := g.leaveRemnant(b, end); err != nil {
		return s.fatal(err)
	}
	// A snapshot still on its way must not bring the replica back without its vote.
	put(b, rowKey(g.shard, rowTombstone), &pb.Tombstone{Epoch: g.epoch, Replica: g.id})
	return s.fatal(s.Disk.Sync(b))
}

// Recover makes this node the only voter of a shard that has lost its majority
// for good, with whatever its replica or a remnant holds, or else with nothing.
// Turns that only the lost replicas had are gone, so only an operator may ask.
func (s *Store) Recover(shard ident.Shard, r ident.Range, generation uint64, epoch uint32) error {
	return s.rebuild(func() (err error) {
		if !s.started.Load() {
			return errNotStarted
		}
		g := s.groups.get(shard)
		if g != nil && g.epoch >= epoch {
			return nil // done before
		}
		b := s.Disk.DB.NewBatch()
		defer b.Close()
		var rows saved
		if g != nil {
			s.shut(g)
			rows, err = load(s.Disk.DB, shard)
			rows.desc.Range.End = min(rows.desc.Range.End, r.End)
			err = errors.Join(err, g.leaveRemnant(b, r.End))
		} else if other := s.groups.overlapping(Descriptor{Shard: shard, Range: r}); other != nil {
			return fmt.Errorf("shard %d on this node still covers slices of shard %d", other.shard, shard)
		} else {
			rows, err = s.salvage(b, Descriptor{Shard: shard, Range: r, NextReplica: 1})
		}
		if err != nil {
			return s.fatal(err)
		}
		return s.restartAlone(b, rows, generation, epoch)
	})
}

// restartAlone adds the rows of a recovered replica to b, writes that, and opens the replica.
func (s *Store) restartAlone(b *disk.Batch, rows saved, generation uint64, epoch uint32) error {
	// Alone, it elects itself and commits its whole log. Splits and changes
	// of membership in there no longer fit the descriptor, and do nothing.
	d := &rows.desc
	d.Generation, d.Epoch = max(generation, d.Generation+1), epoch
	d.Replicas = []Replica{{ID: d.NextReplica, Node: s.self}}
	d.NextReplica++
	d.Incoming, d.Outgoing = 0, 0
	rows.hard.Term, rows.hard.Vote = rows.hard.Term+1, 0
	rows.hard.Recalled = s.sure() // the operator has given up whatever it lacks
	if err := errors.Join(rows.put(b), s.Disk.Sync(b)); err != nil {
		return s.fatal(err)
	}
	s.Env.Log.Warn("shard recovered by force; turns may be lost", "shard", d.Shard, "epoch", epoch)
	return s.fatal(s.open(d.Shard))
}

// salvage makes a replica of d from a remnant that has all its slices, or else an empty one.
func (s *Store) salvage(b *disk.Batch, d Descriptor) (saved, error) {
	clearLog(b, d.Shard) // a crash may have left some of what [Store.RecoverWithLog] had staged
	remnants, err := s.remnants(d.Range)
	for _, r := range remnants {
		if had := r.cede(b, d.Range); had.Range == d.Range {
			d.Generation = had.Generation
			return r.revive(b, d), err
		}
	}
	clearSpans(b, s.machine(d.Shard).Spans(d)...)
	return newborn(d, 1, nil), err
}

// fatal takes the node out if err is set.
func (s *Store) fatal(err error) error {
	if err != nil {
		s.Disk.Fail(err)
	}
	return err
}
