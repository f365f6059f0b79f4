package bench

import (
	"testing"
	"time"
)

func TestOutageIsJudgedInEveryPhase(t *testing.T) {
	const lost, back, end = 10, 32, 50
	add := func(r *Result, second, events int, wait time.Duration) {
		for range events {
			r.Timeline[second].Latency.record(wait)
			r.Latency.record(wait)
		}
	}
	quiet := func() *Result {
		r := &Result{Workload: Workload{Duration: end * time.Second}, Latency: newHistogram(), Timeline: extend(nil, end)}
		for second := range end {
			add(r, second, 1000, 5*time.Millisecond)
		}
		return r
	}
	for name, c := range map[string]struct {
		change func(*Result)
		met    bool
	}{
		"a failover of 1.9 s":         {func(r *Result) { add(r, lost+2, 900, 1900*time.Millisecond) }, true},
		"one event waits 2.1 s":       {func(r *Result) { add(r, lost+2, 1, 2100*time.Millisecond) }, false},
		"a slow second before":        {func(r *Result) { add(r, 0, 12, 150*time.Millisecond) }, false},
		"one just after the failover": {func(r *Result) { add(r, lost+FailoverSeconds, 12, 150*time.Millisecond) }, false},
		"one at the return":           {func(r *Result) { add(r, back, 12, 150*time.Millisecond) }, false},
		"a phase's p99 is 30 ms":      {func(r *Result) { add(r, end-1, 500, 30*time.Millisecond) }, false},
		"an event was not sent":       {func(r *Result) { r.Counts.Unsent = 1 }, false},
		"an answer was wrong":         {func(r *Result) { r.Wrong = 1 }, false},
	} {
		r := quiet()
		c.change(r)
		if outage, err := r.Outage(lost, back); err != nil || outage.Met() != c.met {
			t.Errorf("%s: %v\n%v", name, err, outage)
		}
	}
	for _, seconds := range [][2]int{{1, back}, {lost, lost + FailoverSeconds}, {back, lost}, {lost, end}} {
		if _, err := quiet().Outage(seconds[0], seconds[1]); err == nil {
			t.Errorf("an outage of %v was judged, though a phase is empty", seconds)
		}
	}
}
