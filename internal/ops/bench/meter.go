package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// meter times a run. The rate counts what was answered during the measured time,
// and the latency what was due during it, however late its answer came.
type meter struct {
	zero     time.Time // when the warm-up ends
	duration time.Duration
	trays    [32]tray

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

func (m *meter) measures(t time.Time) bool       { return m.covers(t.Sub(m.zero)) }
func (m *meter) covers(since time.Duration) bool { return since >= 0 && since < m.duration }

// sample is an event's departure or its answer. Its times count from zero.
type sample struct {
	due, at  time.Duration
	answered bool
}

// tray gathers samples, so that the meter's lock is taken once for many.
type tray struct {
	mu      sync.Mutex
	count   int
	samples [128]sample
}

// departed records that an event which was due at the given time has left.
func (m *meter) departed(due time.Time) { m.add(sample{due.Sub(m.zero), time.Since(m.zero), false}) }

// event records the answer, now, to an event that was due at the given time.
func (m *meter) event(due time.Time) { m.add(sample{due.Sub(m.zero), time.Since(m.zero), true}) }

func (m *meter) add(s sample) {
	t := &m.trays[rand.N(len(m.trays))]
	t.mu.Lock()
	defer t.mu.Unlock()
	t.samples[t.count] = s
	if t.count++; t.count == len(t.samples) {
		m.empty(t)
	}
}

// collect books all that has been recorded.
func (m *meter) collect() {
	for i := range m.trays {
		t := &m.trays[i]
		t.mu.Lock()
		m.empty(t)
		t.mu.Unlock()
	}
}

func (m *meter) empty(t *tray) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range t.samples[:t.count] {
		m.book(s)
	}
	t.count = 0
}

func (m *meter) book(s sample) {
	wait := s.at - s.due
	if !s.answered {
		if m.covers(s.due) {
			m.departures.record(wait)
		}
		return
	}
	m.counts.AllEvents++
	m.lately.record(wait)
	if m.covers(s.due) {
		m.latency.record(wait)
	}
	if m.covers(s.at) {
		m.counts.Events++
	}
	if second := m.second(s.at); second != nil {
		second.Latency.record(wait)
	}
}

// second returns the part of the timeline that a time is in, or nil for the warm-up.
func (m *meter) second(since time.Duration) *Second {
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
	if second := m.second(charged.Sub(m.zero)); second != nil {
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
	if second := m.second(time.Since(m.zero)); second != nil {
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
	m.collect()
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
		r.meter.collect()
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
