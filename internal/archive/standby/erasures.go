package standby

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/archive/replay"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A search for erasures fetches so many objects at a time, and reads at most so many records in a step.
const searchesAtOnce, mostRecordsInStep = 16, 256

// erasureSearch is how far a node has found no erasure after a cut. That may take longer than one request.
type erasureSearch struct{ last atomic.Pointer[replay.Search] }

// check fails unless the archive has no erasure from a cut through the last record. A seal is the very next
// record or none, so a primary that runs cannot archive one in between.
func (e *erasureSearch) check(ctx context.Context, a *archive.Archive, cut, last *archive.Record, checked uint64) error {
	if deadline, bounded := ctx.Deadline(); bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)-answerWithin/2)
		defer cancel()
	}
	search := replay.Search{Cut: cut, Through: min(checked, last.Number)}
	if before := e.last.Load(); before != nil && before.Cut.Digest == cut.Digest {
		search.Through = max(search.Through, before.Through)
	}
	const advice = "`keelhaul archive lost` lists them; give --later-erasures, or in the API ignore_later_erasures"
	err := inSteps(ctx, a, &search, last, func(effect api.LostEffect) error {
		if effect.Erased {
			return unusablef("the archive has erasures from after that cut, such as of %q, whose data would be "+
				"served again; %s", effect.Actor, advice)
		}
		return nil
	})
	e.last.Store(&search)
	_, found := errors.AsType[unusable](err)
	_, gaps := errors.AsType[replay.Gaps](err)
	switch {
	case err == nil || found:
		return err
	case gaps || errors.Is(err, archive.ErrDamaged):
		return unusablef("actors may have been erased after that cut: %v; as far as it can, %s", err, advice)
	case ctx.Err() != nil:
		return awaitedf("the search for erasures after the cut, which has come to record %d of %d", search.Through,
			last.Number)
	}
	return err
}

// inSteps takes a few seconds' work at a time, so that a request which runs out has still made progress.
func inSteps(ctx context.Context, a *archive.Archive, search *replay.Search, last *archive.Record,
	tell func(api.LostEffect) error) (err error) {
	for step := uint64(1); err == nil && search.Through < last.Number; {
		began, end := time.Now(), last
		if n := max(search.Through, search.Cut.Number) + step; n < last.Number {
			end, err = a.Record(ctx, n)
		}
		if err == nil {
			err = search.Continue(ctx, a, end, searchesAtOnce, tell)
		}
		if time.Since(began) < 2*time.Second {
			step = min(2*step, mostRecordsInStep)
		}
	}
	return err
}
