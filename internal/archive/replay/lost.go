package replay

import (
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
	all := func(archive.Chunk) bool { return true }
	var gaps Gaps
	before := cut
	err = reader{a, parallel, all}.each(ctx, cut.Number, newest, func(_ context.Context, b batch) error {
		for _, r := range b.read {
			gaps, before = gaps.with(before, r), r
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
