package bench

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"
)

const (
	maxSources = 8
	// sourceRate is well within what one goroutine can issue in a second.
	sourceRate = 100_000
	// sourceCores is about how many a local cluster needs for that rate.
	sourceCores = 8
	// Above tickRate, to wake for each event would cost more than to send it, so a source
	// sleeps for a tick at least. That delay counts in the events' latency, as any other does.
	tickRate, tick = 25_000, 200 * time.Microsecond
)

// source is one goroutine's share in making the load.
type source struct {
	*run
	random *rand.Rand
	serial int64 // of its latest event. No two sources' are the same.
}

func (r *run) newSource() *source {
	return &source{run: r, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// generate issues the load from start until the measured time is over.
func (r *run) generate(ctx context.Context, start time.Time) {
	sources := int64(float64(r.Rate)*r.picker.share-1)/sourceRate + 1
	if r.Rate == 0 {
		sources = int64(max(runtime.GOMAXPROCS(0)/sourceCores, 1))
	}
	sources = min(sources, maxSources)
	var others sync.WaitGroup
	for n := int64(1); n < sources; n++ {
		others.Go(func() { r.newSource().produce(ctx, start, n, sources) })
	}
	r.first.produce(ctx, start, 0, sources)
	others.Wait()
}

// produce issues the share of the nth of so many sources.
func (r *source) produce(ctx context.Context, start time.Time, n, sources int64) {
	end := start.Add(r.Warmup + r.Duration)
	if r.Rate == 0 {
		for r.window.acquire(ctx, end) {
			r.issue(ctx, time.Now(), end)
		}
		return
	}
	plan := newSchedule(r.Workload, r.picker.share)
	var leastSleep time.Duration
	if float64(r.Rate)*r.picker.share > tickRate {
		leastSleep = tick
	}
	for i := n; i < plan.events; i += sources {
		due := start.Add(plan.due(i))
		for wait := time.Until(due); wait > 0 && ctx.Err() == nil; wait = time.Until(due) {
			r.sleep(min(max(wait, leastSleep), 100*time.Millisecond))
		}
		select {
		case <-r.Enough:
			return
		default:
		}
		if !r.window.acquire(ctx, end.Add(catchUp)) {
			r.meter.unsent((plan.events - i + sources - 1) / sources)
			return
		}
		r.meter.departed(due)
		r.issue(ctx, due, end.Add(catchUp))
	}
}

// issue sends an event, for which the caller has a place in the window, and
// whatever rides along with it.
func (r *source) issue(ctx context.Context, due, deadline time.Time) {
	answered := func() {
		r.meter.event(due)
		if r.Answered != nil {
			r.Answered(due)
		}
	}
	if r.Mix.onlyReads() {
		r.read(r.picker.pick(r.random), answered)
		return
	}
	e := r.nextEvent()
	if r.EveryFee {
		e.due = due
	}
	if !r.send(e, answered) {
		r.meter.unsent(1)
	}
	if r.random.IntN(100) < r.Mix.Duplicate {
		if first, ok := r.ledger.recall(r.random); ok && r.window.acquire(ctx, deadline) {
			r.repeat(first)
		}
	}
	if r.random.IntN(100) < r.Mix.Read && (r.Via != ViaClient || r.reads.Load() < maxReads) && r.window.acquire(ctx, deadline) {
		r.read(r.picker.pick(r.random), func() { r.meter.read(due) })
	}
}
