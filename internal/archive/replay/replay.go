// Package replay rebuilds a cut from an archive, on a scratch disk. It loads each shard's base, and has the
// journal's own machine apply the shard's log, up to the entry that would take it into the cut's epoch.
//
// A shard that has no base of its own begins with its slices of a parent's base, and applies the parent's
// log up to the split. That gives its rows, since a split moves none, and the machine leaves other slices alone.
package replay

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Options says how hard to work, and whom to tell.
type Options struct {
	Parallel int
	// Begin announces a step, and returns what counts its progress, from any goroutine.
	Begin func(step string, total int, unit string) (add func(done, bytes int))
}

// Shard is one part of a cut.
type Shard struct {
	api.Cut
	// Page returns the rows that follow a key, as a backup has them. The last page is empty.
	Page func(after []byte) (api.Rows, error)
}

// shard is one that is being rebuilt.
type shard struct {
	*journal.Rebuilt
	number ident.Shard
	// logs are those that it has yet to apply. The last is its own, and has no end.
	logs    []archive.Parent
	stopped bool
}

// debtMemory is how far the scratch disk's merges may fall behind.
const debtMemory = 256 << 20

// Cut rebuilds the cut that a record has made, on an empty disk. The shards can be read while that is open.
func Cut(ctx context.Context, a *archive.Archive, r *archive.Record, scratch *disk.Disk, o Options) ([]Shard, error) {
	if err := r.CheckWhole(); err != nil {
		return nil, err
	}
	shards := make([]*shard, len(r.Generations))
	loaded := o.Begin("Loading bases", len(shards), "shards")
	if err := inParallel(ctx, o.Parallel, len(shards), func(ctx context.Context, i int) (err error) {
		shards[i], err = load(ctx, a, r.Generations[i], r.Cut.Epoch, scratch, loaded)
		return err
	}); err != nil {
		return nil, err
	}
	if err := applyLogs(ctx, a, r, shards, o); err != nil {
		return nil, err
	}
	cut := make([]Shard, len(shards))
	for i, s := range shards {
		if !s.stopped {
			return nil, archive.Damaged("the log of shard %d ends at entry %d, before the cut", s.number, s.At.Index)
		}
		cut[i].Cut, cut[i].Page = s.Cut()
	}
	return cut, nil
}

func load(ctx context.Context, a *archive.Archive, g archive.Generation, epoch uint64, scratch *disk.Disk,
	add func(done, bytes int)) (*shard, error) {
	base := g.Source.Base
	contents, err := a.Contents(ctx, base)
	if err != nil {
		return nil, err
	}
	for _, part := range contents.Parts {
		b := scratch.DB.NewBatch()
		err := a.Rows(ctx, part, func(row api.Row) {
			if g.Range().Contains(row.Slice()) {
				b.Set(row.Key, row.Value)
			}
		})
		if err == nil {
			add(0, b.Len())
			scratch.AwaitDebt(ctx, b.Len(), debtMemory)
			err = b.Commit()
		}
		if err := errors.Join(err, b.Close()); err != nil {
			return nil, err
		}
	}
	add(1, 0)
	of := replication.Descriptor{Shard: g.Shard, Range: g.Range(), Epoch: g.Recoveries}
	s := &shard{Rebuilt: journal.Rebuild(scratch, of, base.At, contents.Meta, epoch), number: g.Shard}
	s.logs = g.Logs()
	s.passSplits()
	return s, nil
}

// passSplits goes over to the next log, if the shard has reached the split that leads there.
func (s *shard) passSplits() {
	for s.At == s.logs[0].Until {
		s.At, s.logs = s.At.Born(), s.logs[1:]
	}
}

// piece is a chunk that some shard needs.
type piece struct {
	segment archive.Fetched
	archive.Chunk
}

func applyLogs(ctx context.Context, a *archive.Archive, r *archive.Record, shards []*shard, o Options) error {
	// For each generation, the shards that apply some of its log, and after which entry.
	readers, after := map[uint64][]int{}, map[uint64]uint64{}
	for i, s := range shards {
		from := s.At
		for _, log := range s.logs {
			if earliest, ok := after[log.Generation]; !ok || from.Index < earliest {
				after[log.Generation] = from.Index
			}
			readers[log.Generation], from = append(readers[log.Generation], i), from.Born()
		}
	}
	wants := func(c archive.Chunk) bool {
		return readers[c.Generation] != nil && c.Through.Index > after[c.Generation]
	}

	next := r.OldestBase().Record
	replayed := o.Begin("Replaying", int(r.Number-next+1), "records")
	return reader{a, o.Parallel, wants}.each(ctx, next, r, func(ctx context.Context, b batch) error {
		pieces := make([][]piece, len(shards))
		for _, segment := range b.segments {
			for _, c := range segment.Chunks {
				for _, i := range readers[c.Generation] {
					pieces[i] = append(pieces[i], piece{segment, c})
				}
			}
		}
		if err := inParallel(ctx, o.Parallel, len(shards), func(ctx context.Context, i int) error {
			return shards[i].apply(ctx, a, pieces[i], replayed)
		}); err != nil {
			return err
		}
		replayed(int(b.through+1-next), 0)
		next = b.through + 1
		return nil
	})
}

func (s *shard) apply(ctx context.Context, a *archive.Archive, pieces []piece, add func(done, bytes int)) error {
	for _, p := range pieces {
		if s.stopped || p.Generation != s.logs[0].Generation || p.Through.Index <= s.At.Index {
			continue
		}
		run, err := a.Run(p.segment, p.Chunk)
		if err != nil {
			return err
		}
		s.stopped, err = s.Apply(ctx, run, p.After, s.logs[0].Until.Index)
		if errors.Is(err, replication.ErrOtherLog) {
			return archive.Damaged("%s does not go on from entry %d of shard %d", p.segment.Name, s.At.Index, s.number)
		} else if err != nil {
			return fmt.Errorf("cannot apply the entry after %d of shard %d: %w", s.At.Index, s.number, err)
		}
		add(0, len(run))
		s.passSplits()
	}
	return context.Cause(ctx)
}
