package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Calls returns a page of the pending calls, or of those that are failing. It ends no later than the shard that it begins in.
func (h *Host) Calls(ctx context.Context, failing bool, from journal.Cursor) (calls []api.Call, next journal.Cursor, err error) {
	calls, err = readFrom(ctx, h, from.Slice(), func(s *journal.Session) (calls []api.Call, size int, err error) {
		var page []journal.ListedCall
		page, next, err = s.Calls(ctx, failing, from)
		for _, c := range page {
			shown := h.showCall(s, c)
			shown.Request = app.Unstamped(c.Request)
			now, _ := h.Time()
			doubts, err := journal.DoubtsOf(s, c, now.UnixMilli())
			if err != nil {
				return nil, 0, err
			} else if len(doubts) > 0 && !shown.Ending {
				shown.Doubt = callDoubts[doubts[0]].kind
			}
			calls, size = append(calls, shown), size+len(shown.Request)+4*limits.Key
		}
		return calls, size, err
	})
	return calls, next, err
}

// CallKeys returns a page of [journal.KnownKeys].
func (h *Host) CallKeys(ctx context.Context, from journal.Cursor) (keys []string, next journal.Cursor, err error) {
	const keyBytes = 96 // as a string, and as JSON
	keys, err = readFrom(ctx, h, from.Slice(), func(s *journal.Session) (keys []string, size int, err error) {
		keys, next, err = journal.KnownKeys(ctx, s, from)
		return keys, len(keys) * keyBytes, err
	})
	return keys, next, err
}

// showCall leaves out the request.
func (h *Host) showCall(s *journal.Session, c journal.ListedCall) api.Call {
	hold, own := s.Hold(), h.holdOf(s, c.Service)
	// A turn may stand in for a lost one if it was taken under the hold. So may one that a forced recovery has kept,
	// since it need never have been committed.
	mayStandIn := c.Call.GetMadeHeld() || hold.MayRepeat(c.Timer) && s.MayHaveKeptTurns()
	shown := api.Call{
		Actor: c.Actor.String(), ID: callIDOf(c.Name, c.Timer), Service: c.Service, Key: app.KeyOf(app.ExchangeOf(c.Name)),
		Name: c.Call.GetName(), Global: c.Call.GetGlobal(), Sequel: c.Message, MadeMs: c.Call.GetMadeMs(),
		Attempts: int(c.Attempts), LastError: c.Call.GetLastError(), FailingSinceMs: c.Call.GetFailingSinceMs(),
		Held: own.Held, Parked: c.Parked, Ending: c.Call.GetStop() != nil,
		MayRepeat: hold.MayRepeat(c.Timer), KeyMayDiffer: mayStandIn && c.Call.GetName() == "",
		NeverSent: hold.NeverSent(c.Timer),
	}
	if c.Parked {
		shown.ParkedID = journal.ParkedID("", c.Name, c.SetAt)
	}
	if deadlineMs := own.ShownDeadlineMs(c.Timer); deadlineMs != journal.Never {
		shown.DeadlineMs = deadlineMs
	}
	if !shown.Held && !shown.Parked && !shown.Ending {
		shown.NextMs = h.dateOfAge(s, c.DueMs)
	}
	return shown
}

// dateOfAge is for an attempt, which is due by the shard's age. That means nothing outside.
func (h *Host) dateOfAge(s *journal.Session, ageMs int64) int64 {
	return h.Env.Now().UnixMilli() + max(ageMs-s.AgeMs(), 0)
}

const (
	// mostFailing is where a shard stops counting, so that a long outage of a service costs no more than a short one.
	mostFailing       = 1000
	countFailingEvery = time.Second
)

// failingCalls is what a shard knows of its calls whose last attempts have failed. It
// comes from the journal, so it holds through their waits and through failovers.
type failingCalls struct {
	wake chan struct{} // told when a call has failed
	last atomic.Pointer[failingCount]
}

type failingCount struct {
	count  int
	oldest journal.ListedCall
}

// follow counts them for as long as there are any, until the session ends.
func (f *failingCalls) follow(s *journal.Session) {
	for ctx := s.Context(); ; wake.After(ctx, countFailingEvery) {
		select {
		case <-f.wake:
		case <-ctx.Done():
			return
		}
		count, oldest, _ := s.FailingCalls(mostFailing) // an error ends the session
		if oldest.Timer != nil {
			oldest.Body, oldest.Request = nil, nil
		}
		if f.last.Store(&failingCount{count, oldest}); count > 0 {
			wake.Up(f.wake)
		}
	}
}

func (f *failingCalls) count() int {
	if last := f.last.Load(); last != nil {
		return last.count
	}
	return 0
}

// FailingCalls sums up the failing calls of this node's shards, or returns nil if there are none.
func (h *Host) FailingCalls() *api.FailingCalls {
	var all *api.FailingCalls
	for _, sh := range *h.shards.Load() {
		if last := sh.calls.failing.last.Load(); last != nil && last.oldest.Timer != nil {
			all = all.Plus(&api.FailingCalls{Count: last.count, More: last.count == mostFailing, Oldest: h.showCall(sh.session, last.oldest)})
		}
	}
	return all
}
