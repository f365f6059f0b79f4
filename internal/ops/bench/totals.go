package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	checkers     = 128 // concurrent reads
	recheckPause = 100 * time.Millisecond
)

// checkTotals reads every actor that the run has touched, once all is answered,
// and returns their number.
//
// Deadlines and charges may still be on their way, so too few of those is wrong
// only when it lasts. Too many of anything is wrong at once.
func (r *run) checkTotals(ctx context.Context) int64 {
	// A second firing would follow the first, so do not look before all are due.
	if r.Mix.Deadline > 0 && !r.Flood { // which has waited longer
		wake.After(ctx, 2*deadlineLead)
	}
	// One watchdog for all: any state not seen before is progress.
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	watchdog := time.AfterFunc(r.Patience, giveUp)
	defer watchdog.Stop()

	var checked atomic.Int64
	l := r.ledger
	inParallel(len(l.shipments), func(i int) {
		s, key := &l.shipments[i], r.shipmentKey(i)
		if (r.Flood || r.rechecks) && s.sent > s.acked {
			if got, err := readState[shipmentState](ctx, r.cluster, shipmentType, key); err != nil {
				l.fail("shipment %s could not be checked: %v", key, err)
			} else {
				watchdog.Reset(r.Patience)
				l.settle(i, key, got)
			}
			checked.Add(1)
			return
		}
		if s.acked == 0 {
			return
		}
		if s.numbers != 0 {
			l.fail("the replies of shipment %s do not count from 1 to %d, each once", key, s.acked)
		}
		want := s.want()
		await(ctx, r, watchdog, shipmentType, key, want, func(got shipmentState) bool {
			early := got.DeadlinesFired < want.DeadlinesFired
			got.DeadlinesFired = want.DeadlinesFired
			return early && got == want
		})
		checked.Add(1)
	})
	inParallel(len(l.accounts), func(i int) {
		want := l.accounts[i]
		await(ctx, r, watchdog, accountType, r.accountKey(i), want, func(got accountState) bool {
			return got.Charges < want.Charges && got.ChargedCents < want.ChargedCents
		})
		checked.Add(1)
	})
	return checked.Load()
}

// await reads an actor until it has the wanted state, or one that is not merely
// behind that, or ctx ends.
func await[S comparable](ctx context.Context, r *run, watchdog *time.Timer, actorType, key string, want S, behind func(S) bool) {
	var last S
	for first := true; ; first = false {
		got, err := readState[S](ctx, r.cluster, actorType, key)
		switch {
		case err != nil && first:
			r.ledger.fail("%s %s could not be checked: %v", actorType, key, err)
			return
		case err == nil && (first || got != last):
			last = got
			watchdog.Reset(r.Patience)
		}
		if last == want {
			return
		}
		if err != nil || !behind(last) || !wake.After(ctx, recheckPause) {
			r.ledger.fail("%s %s ended as %s, and should be %s", actorType, key, asJSON(last), asJSON(want))
			return
		}
	}
}

// inParallel calls f with each number below n.
func inParallel(n int, f func(int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, checkers) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				f(i)
			}
		})
	}
	workers.Wait()
}
