package host

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// rewrite is a [journal.Rewriter]. It runs the program's unmarshalers, which may crash or hang as any of its code may.
func (s *sweeper) rewrite(a ident.Actor, row string, old journal.Value) (app.State, error) {
	ctx, code := s.session.Context(), invoke.Code{Role: invoke.Rewriter, Name: old.Holder, Part: old.Place}
	if !(invoke.Program{Types: s.Types, Services: s.Services}).CanRewrite(code) {
		return app.State{}, fmt.Errorf("the program on %s has no %s in %s", s.Name, old.Place, old.Holder)
	}
	call := &invoke.Call{Code: code, Input: app.Input{Actor: a, State: old.State}}
	r, err := s.Guard.Await(ctx, call, s.TurnTimeout*time.Duration(1+len(old.Data)/slowestReading))
	switch fresh := r.Output.State; {
	case ctx.Err() != nil:
		return fresh, journal.ErrEnded
	case invoke.Is(err, invoke.Held), invoke.Is(err, invoke.Overran) && s.overruns.excuse(overrun{a, row, old.Place}):
		return fresh, fmt.Errorf("%w; %w", err, journal.ErrNotYet)
	case err != nil:
		return fresh, err
	case app.SchemaOf(fresh.Data) == nil:
		return fresh, fmt.Errorf("the program on %s has not given it a schema", s.Name)
	case old.IsMessage() && !bytes.Equal(app.Unmarked(old.Data), app.Unmarked(fresh.Data)):
		return fresh, fmt.Errorf("the program on %s would change its JSON, and so the keys of calls", s.Name)
	}
	s.metrics.rewritten.Inc()
	return r.Output.State, nil
}

// slowestReading is how many bytes of an old value may take a turn's time.
const slowestReading = 1 << 20

// overruns counts, for one session, how often values have taken too long. A starved node can do that to a sound one,
// and the sweep must not end on it. One that keeps at it counts as unreadable, or no mended build could be deployed.
type overruns struct {
	mu     sync.Mutex
	counts map[overrun]int
}

type overrun struct {
	actor      ident.Actor
	row, place string
}

const excusedOverruns = 3

func (o *overruns) excuse(value overrun) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.counts == nil {
		o.counts = map[overrun]int{}
	}
	if o.counts[value] == 0 && len(o.counts) >= maxSuspects {
		return false // so many are no accident
	}
	o.counts[value]++
	return o.counts[value] <= excusedOverruns
}

// Sweeps tells of each hosted shard whether its sweep of old values has ended, if that is known yet.
func (h *Host) Sweeps(tell func(slices ident.Range, epoch uint32, ended bool)) {
	for _, sh := range *h.shards.Load() {
		if status := sh.sweeper.oldValues.Status(); !status.Unknown && sh.session.Context().Err() == nil {
			tell(sh.session.Range(), sh.session.Log.Descriptor().Epoch, status.Ended())
		}
	}
}

// Leftovers returns a page of the old values that the sweep has left. It ends no later than the shard that it begins in.
func (h *Host) Leftovers(ctx context.Context, from ident.Slice, at journal.Cursor) (page []api.Leftover, next journal.Cursor, err error) {
	page, err = readFrom(ctx, h, from, func(s *journal.Session) (page []api.Leftover, size int, err error) {
		var found []*journal.Leftover
		found, next, err = s.Leftovers(ctx, at, parkedPage)
		for _, l := range found {
			page, size = append(page, api.Leftover{Actor: l.Actor, What: l.What, Cause: l.Cause, Waits: l.Waits}), size+l.SizeVT()
		}
		return page, size, err
	})
	return page, next, err
}

// Census is [journal.Session.Census] for the shard in which some slices begin.
func (h *Host) Census(ctx context.Context, in ident.Range, refs [][]byte) (values api.Values, end ident.Slice, err error) {
	values, err = readFrom(ctx, h, in.Start, func(s *journal.Session) (values api.Values, size int, err error) {
		values, end, err = s.Census(ctx, in, refs)
		for _, c := range values.Counts {
			for _, sample := range c.Samples {
				size += len(sample.Value)
			}
		}
		return values, size, err
	})
	return values, end, err
}
