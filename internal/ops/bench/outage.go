package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The targets through the loss of a zone and its return.
const (
	OutageP99 = 25 * time.Millisecond // of each phase, and of its median second
	// OutageTail bounds each phase's p99.9, and the p99 of its worst second.
	OutageTail    = 100 * time.Millisecond
	OutageLongest = 2 * time.Second
	// FailoverSeconds follow the loss. They are judged only by the longest wait.
	FailoverSeconds = 11
)

// Phase sums up some seconds of a run. Its times are in milliseconds.
type Phase struct {
	Name string
	Rate float64
	// P99 and P999 are of all its events, and MedianSecond and WorstSecond the p99 of one second's.
	P99, P999, MedianSecond, WorstSecond float64
}

// Phase covers the seconds of the measured time from one until before another. There must be some.
func (r *Result) Phase(name string, from, until int) Phase {
	var all *Histogram
	var tails []float64
	for _, second := range r.Timeline[from:until] {
		all, tails = merged(all, second.Latency), append(tails, second.Latency.Ms(99))
	}
	slices.Sort(tails)
	return Phase{name, float64(all.Count()) / float64(len(tails)), all.Ms(99), all.Ms(99.9), tails[len(tails)/2], tails[len(tails)-1]}
}

// Outage is how a run went through the loss of a zone and its return.
type Outage struct {
	Phases []Phase // up, down and back
	run    *Result
}

// Outage judges a run that lost a zone at one second of its measured time, and had it back at another.
func (r *Result) Outage(lost, back int) (Outage, error) {
	end := min(int(r.Workload.Duration/time.Second), len(r.Timeline))
	if lost < 2 || back <= lost || back-lost <= FailoverSeconds || back >= end {
		return Outage{}, fmt.Errorf("an outage must begin at second 2 or later, last over %d s, and end before second %d; this one is from %d to %d",
			FailoverSeconds, end, lost, back)
	}
	// The second before the loss is left out, since the fault is timed by another clock.
	return Outage{[]Phase{r.Phase("up", 0, lost-1), r.Phase("down", lost+FailoverSeconds, back), r.Phase("back", back, end)}, r}, nil
}

// Met reports whether every event was sent, answered rightly, and within the targets.
func (o Outage) Met() bool {
	over := func(ms float64, limit time.Duration) bool { return ms > float64(limit.Milliseconds()) }
	return o.run.Wrong == 0 && o.run.Counts.Unsent == 0 && !over(o.run.Latency.Ms(100), OutageLongest) &&
		!slices.ContainsFunc(o.Phases, func(p Phase) bool {
			return over(max(p.P99, p.MedianSecond), OutageP99) || over(max(p.P999, p.WorstSecond), OutageTail)
		})
}

// String is a table of the phases, and the verdict.
func (o Outage) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-5s %9s %8s %8s %20s %19s\n", "zone", "events/s", "p99 ms", "p99.9", "median second's p99", "worst second's p99")
	for _, p := range o.Phases {
		fmt.Fprintf(&b, "%-5s %9.0f %8.1f %8.1f %20.1f %19.1f\n", p.Name, p.Rate, p.P99, p.P999, p.MedianSecond, p.WorstSecond)
	}
	verdict := "missed"
	if o.Met() {
		verdict = "met"
	}
	fmt.Fprintf(&b, "longest %.0f ms; %d unsent; %d wrong; %s", o.run.Latency.Ms(100), o.run.Counts.Unsent, o.run.Wrong, verdict)
	return b.String()
}
