package bench

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// meter times a run. The rate counts what was answered during the measured time,
// and the latency what was due during it, however late its answer came.
type meter struct {
	zero     time.Time // when the warm-up ends
	duration time.Duration

	mu             sync.Mutex
	counts         Counts
	latency, reads *Histogram
	timeline       []Second
	departures     *Histogram
	lately         *Histogram // since progress was last shown
}

func newMeter(zero time.Time, duration time.Duration) *meter {
	return &meter{zero: zero, duration: duration, latency: newHistogram(), reads: newHistogram(), lately: newHistogram(), departures: newHistogram()}
}

func (m *meter) measures(t time.Time) bool {
	since := t.Sub(m.zero)
	return since >= 0 && since < m.duration
}

// departed records that an event which was due at the given time has left.
func (m *meter) departed(due time.Time) {
	if m.measures(due) {
		late := time.Since(due)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.departures.record(late)
	}
}

// event records the answer, now, to an event that was due at the given time.
func (m *meter) event(due time.Time) {
	now := time.Now()
	wait := now.Sub(due)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.AllEvents++
	m.lately.record(wait)
	if m.measures(due) {
		m.latency.record(wait)
	}
	if m.measures(now) {
		m.counts.Events++
	}
	if second := m.second(now); second != nil {
		second.Latency.record(wait)
	}
}

// second returns the part of the timeline that t is in, or nil for the warm-up.
func (m *meter) second(t time.Time) *Second {
	since := t.Sub(m.zero)
	if since < 0 {
		return nil
	}
	m.timeline = extend(m.timeline, int(since/time.Second)+1)
	return &m.timeline[since/time.Second]
}

// charge records when a fee was charged that had been due to be sent at the given time.
func (m *meter) charge(due, charged time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if second := m.second(charged); second != nil {
		second.Charges.record(charged.Sub(due))
	}
}

func (m *meter) read(due time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Reads++
	if m.measures(due) {
		m.reads.record(time.Since(due))
	}
	if second := m.second(time.Now()); second != nil {
		second.Reads.record(time.Since(due))
	}
}

func (m *meter) duplicate() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Duplicates++
}

func (m *meter) unsent(events int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Unsent += events
}

func (m *meter) report(result *Result) {
	m.mu.Lock()
	defer m.mu.Unlock()
	result.Counts, result.Latency, result.ReadLatency = m.counts, m.latency, m.reads
	result.Departure = m.departures
	result.Timeline = extend(m.timeline, int(m.duration/time.Second))
}

// showProgress writes a line a second, or fewer in a long run, until ctx ends.
func (r *run) showProgress(ctx context.Context, start time.Time) {
	interval := time.Second
	if r.Duration > 2*time.Minute {
		interval = 10 * time.Second
	}
	r.say("%6s %10s %9s %9s %9s %11s %6s", "time", "events/s", "p50 ms", "p99 ms", "max ms", "unanswered", "wrong")
	for at := start.Add(interval); wake.After(ctx, time.Until(at)); at = at.Add(interval) {
		fresh := newHistogram()
		r.meter.mu.Lock()
		lately := r.meter.lately
		r.meter.lately = fresh
		r.meter.mu.Unlock()
		r.ledger.mu.Lock()
		wrong := r.ledger.wrong
		r.ledger.mu.Unlock()

		when := at.Sub(r.meter.zero).Round(time.Second).String()
		if !at.After(r.meter.zero) {
			when = "warm"
		}
		r.say("%6s %10.0f %9.2f %9.2f %9.2f %11d %6d", when, float64(lately.Count())/interval.Seconds(),
			lately.Ms(50), lately.Ms(99), lately.Ms(100), r.window.used.Load(), wrong)
	}
}
