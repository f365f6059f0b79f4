package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

const (
	// settleWithin is the time allowed for the sends to drain, and again for the
	// timers and charges. It is well past what the promises allow, so whatever is
	// missing afterwards is the system's failure.
	settleWithin = 2 * checker.ResumeWithin
	surveyEvery  = 250 * time.Millisecond
	surveyors    = 8
)

// Settle waits for the sends in flight, then for the timers and charges that
// they released, and records every actor's final state and journal. Call it
// after Run has returned and the faults are healed. It fails if the cluster did
// not come to rest; the history is worth checking even then.
func (w *Workload) Settle(ctx context.Context) error {
	undrained := w.drain(ctx, &w.jobs, settleWithin, "some sends were still unanswered")
	// The last letter to jam has all the wait for its parking still before it.
	unprobed := w.drain(ctx, &w.probes, 2*settleWithin, "some letters had still had no turn")
	w.abandon()

	var finals []checker.Final
	for n := range w.Shipments {
		finals = append(finals, checker.Final{Actor: w.actor("shipment", n)})
	}
	for n := range w.Accounts {
		finals = append(finals, checker.Final{Actor: w.actor("account", n)})
	}
	for n := range w.bookings {
		finals = append(finals, checker.Final{Actor: w.actor("booking", n)})
	}
	for _, actor := range w.probed() {
		finals = append(finals, checker.Final{Actor: actor})
	}
	w.Recorder.Extras(w.Probes, w.Desks)
	unsettled := w.surveyUntilStill(ctx, finals)
	if w.Provider != nil {
		w.Recorder.Workflows(w.Provider.Debits())
	}
	for _, f := range finals {
		if f.At > 0 {
			w.Recorder.Final(f)
		}
	}
	return errors.Join(undrained, unprobed, unsettled)
}

// drain waits for some of the work. If that takes too long, it abandons all.
func (w *Workload) drain(ctx context.Context, work *sync.WaitGroup, within time.Duration, complaint string) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	spare := context.AfterFunc(ctx, w.abandon)
	if work.Wait(); !spare() {
		return fmt.Errorf("%s %v after the heal", complaint, within)
	}
	return nil
}

// surveyUntilStill reads all actors again and again until a whole round finds
// nothing new and nothing owed. Actors are read one by one, so only such a
// round shows that they belong to the same moment.
func (w *Workload) surveyUntilStill(ctx context.Context, finals []checker.Final) error {
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	for round := 0; ; round++ {
		var wg sync.WaitGroup
		var moving [surveyors]bool
		for s := range surveyors {
			wg.Go(func() {
				for i := s; i < len(finals); i += surveyors {
					still := w.survey(ctx, w.Nodes[(i+round)%len(w.Nodes)], &finals[i])
					moving[s] = moving[s] || !still
				}
			})
		}
		wg.Wait()
		charges, timers := owed(finals)
		if moving == [surveyors]bool{} && charges == 0 && timers == 0 && unfinished(finals) == 0 {
			return nil
		}
		if !sleep(ctx, surveyEvery) {
			return fmt.Errorf("the actors had not come to rest after %v: %d charges, %d timers and %d calls or questions were owed",
				settleWithin, charges, timers, unfinished(finals))
		}
	}
}

// survey brings f up to date, and reports whether it was so already.
func (w *Workload) survey(ctx context.Context, node Node, f *checker.Final) (still bool) {
	r := w.readState(ctx, node, f.Actor)
	if !r.Served() {
		return false
	}
	turns := f.Turns
	for ident.Position(len(turns)) < r.Position {
		page := w.page(ctx, node, f.Actor, ident.Position(len(turns))+1)
		if len(page.Turns) == 0 {
			return false
		}
		turns = append(turns, page.Turns...)
	}
	still = f.At > 0 && f.Position == r.Position
	*f = checker.Final{Actor: f.Actor, At: r.Call, Position: r.Position, State: r.State, Turns: turns[:r.Position]}
	return still
}

// owed counts the fees that are not charged yet, and the timers that should still fire.
func owed(finals []checker.Final) (charges, timers int64) {
	soon := time.Now().Add(longestTimer).UnixMilli()
	for _, f := range finals {
		charges += f.State.Fees - f.State.Charges
		for _, set := range checker.PendingTimers(f.Turns) {
			if set.Body.DueMs <= soon {
				timers++
			}
		}
	}
	return max(charges, 0), timers
}
