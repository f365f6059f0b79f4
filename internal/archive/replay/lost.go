package replay

import (
	"cmp"
	"context"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Lost tells of the erasures and calls in the logs after a record's cut, in each shard's order. It cannot know of
// those that never reached the archive, and may tell of one whose entry was rejected, or of one twice.
// If the logs break off, it tells of all that they have, and then fails with [Gaps].
func Lost(ctx context.Context, a *archive.Archive, cut *archive.Record, parallel int,
	tell func(api.LostEffect) error) error {
	newest, err := a.Newest(ctx)
	if err != nil {
		return err
	}
	return (&Search{Cut: cut}).Continue(ctx, a, newest, parallel, tell)
}

// Search is [Lost] in stages.
type Search struct {
	Cut *archive.Record
	// Through is the last record of which all has been told, with no gap before it. It is zero at first.
	Through uint64
}

// Continue goes on as far as the last record. It begins by telling of Through's again.
func (s *Search) Continue(ctx context.Context, a *archive.Archive, last *archive.Record, parallel int,
	tell func(api.LostEffect) error) error {
	all := func(archive.Chunk) bool { return true }
	var gaps Gaps
	var before *archive.Record
	cut := s.Cut
	err := reader{a, parallel, all}.each(ctx, max(cut.Number, s.Through), last, func(_ context.Context, b batch) error {
		for _, r := range b.read {
			gaps, before = gaps.with(cmp.Or(before, r), r), r
		}
		for i, segment := range b.segments {
			var fromEpoch uint64 // later records are after the cut, even if a recovery has set their epochs back
			if b.records[i] == cut.Number {
				fromEpoch = cut.Cut.Epoch
			}
			if err := lostIn(a, segment, fromEpoch, tell); err != nil {
				return err
			}
		}
		if len(gaps) == 0 {
			s.Through = b.through
		}
		return nil
	})
	if err == nil && len(gaps) > 0 {
		return gaps
	}
	return err
}

func lostIn(a *archive.Archive, segment archive.Fetched, fromEpoch uint64, tell func(api.LostEffect) error) error {
	for _, c := range segment.Chunks {
		run, err := a.Run(segment, c)
		if err != nil {
			return err
		}
		for command := range run.Commands() {
			effects, err := journal.Effects(command, fromEpoch)
			if err != nil {
				return archive.Damaged("%s: %v", segment.Name, err)
			}
			for _, e := range effects {
				if err := tell(e); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
