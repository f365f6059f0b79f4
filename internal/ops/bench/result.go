package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Result is the outcome of one or more parts of a run.
type Result struct {
	Workload Workload `json:"workload"`
	Covers   []int    `json:"covers"`   // which parts
	StartMs  int64    `json:"start_ms"` // of the measured time

	Rate float64 `json:"events_per_s"`
	// CPUPerEvent is in microseconds, over all nodes. It is zero unless the result
	// covers all parts, and the CPU of all nodes is known.
	CPUPerEvent float64 `json:"cpu_us_per_event"`
	CPU         *CPU    `json:"cpu,omitempty"`
	Counts      Counts  `json:"counts"`

	Wrong         int64    `json:"wrong"`
	Examples      []string `json:"wrong_examples,omitempty"`
	ActorsChecked int64    `json:"actors_checked"`

	Latency       *Histogram `json:"latency"`
	ReadLatency   *Histogram `json:"read_latency"`
	FeeToCharge   *Histogram `json:"fee_to_charge"`
	TimerLateness *Histogram `json:"timer_lateness"`
	// Departure is the part of Latency that passed before the event left. Unless the
	// window was full, it is the load's own fault.
	Departure *Histogram `json:"departure"`
	Timeline  []Second   `json:"timeline"`
	Attempts  *Attempts  `json:"attempts,omitempty"`
}

// Counts are the operations of a run. All but Events include the warm-up.
type Counts struct {
	Events     int64 `json:"events"` // answered in the measured time
	AllEvents  int64 `json:"all_events"`
	Duplicates int64 `json:"duplicates"`
	Reads      int64 `json:"reads"`
	// Unsent events were due, but the run was too far behind to send them.
	// They are in no histogram.
	Unsent int64 `json:"unsent"`
}

// Second holds the events that were answered in one second of the measured time,
// or after it. Its count is the rate.
type Second struct {
	Second  int        `json:"second"`
	Latency *Histogram `json:"latency"`
	Reads   *Histogram `json:"reads"`
	// Charges are the fees that were charged in it, by the hosts' clocks, each timed from
	// when it was due to be sent. It is empty without [Workload.EveryFee].
	Charges *Histogram `json:"charges"`
}

// Recovery is how a run went after a given moment, in whole seconds, rounded up.
type Recovery struct {
	// Backlog is when the last event or read that was due before it was answered,
	// and Charged when the last such fee was charged.
	Backlog, Charged time.Duration
	// Slow is when the last second ended in which one in a hundred had waited for over a second.
	Slow time.Duration
}

// RecoveryFrom measures from t.
func (r *Result) RecoveryFrom(t time.Time) (recovery Recovery) {
	for i, second := range r.Timeline {
		begin := time.UnixMilli(r.StartMs).Add(time.Duration(i) * time.Second).Sub(t)
		end := max(0, begin+time.Second)
		mayBeOwed := func(h *Histogram) bool { return h.Count() > 0 && h.Ms(100) > float64(begin.Milliseconds()) }
		if mayBeOwed(second.Latency) || mayBeOwed(second.Reads) {
			recovery.Backlog = end
		}
		if mayBeOwed(second.Charges) {
			recovery.Charged = end
		}
		if max(second.Latency.Ms(99), second.Reads.Ms(99), second.Charges.Ms(99)) > 1000 {
			recovery.Slow = end
		}
	}
	return recovery
}

// extend makes a timeline at least n seconds long.
func extend(timeline []Second, n int) []Second {
	for len(timeline) < n {
		timeline = append(timeline, Second{len(timeline), newHistogram(), newHistogram(), newHistogram()})
	}
	return timeline
}

// derive works out the figures that follow from the others.
func (r *Result) derive() {
	r.Rate = float64(r.Counts.Events) / r.Workload.Duration.Seconds()
	r.CPUPerEvent = 0
	if r.CPU != nil && r.CPU.Measured == r.CPU.Nodes && len(r.Covers) == r.Workload.Parts && r.Counts.Events > 0 {
		r.CPUPerEvent = r.CPU.Seconds * 1e6 / float64(r.Counts.Events)
	}
}

// Merge adds up the results of all parts of a run.
func Merge(parts []*Result) (*Result, error) {
	if len(parts) == 0 || parts[0].Workload.Duration <= 0 {
		return nil, errors.New("that is not the result of a run")
	}
	sum := &Result{Workload: parts[0].Workload, StartMs: parts[0].StartMs}
	for _, p := range parts {
		if p.Workload != sum.Workload {
			return nil, fmt.Errorf("the results are of different runs: %s and %s", asJSON(sum.Workload), asJSON(p.Workload))
		}
		if apart := max(p.StartMs-sum.StartMs, sum.StartMs-p.StartMs); apart > 100 {
			return nil, fmt.Errorf("parts %v and %v started %d ms apart; give all the same --start", parts[0].Covers, p.Covers, apart)
		}
		sum.add(p)
	}
	slices.Sort(sum.Covers)
	for i, part := range sum.Covers {
		if part != i+1 || len(sum.Covers) != sum.Workload.Parts {
			return nil, fmt.Errorf("the run has %d parts, and these results are of parts %v; give each once", sum.Workload.Parts, sum.Covers)
		}
	}
	sum.derive()
	return sum, nil
}

func (r *Result) add(p *Result) {
	r.Covers = append(r.Covers, p.Covers...)
	r.CPU = cmp.Or(r.CPU, p.CPU)
	r.Counts.Events += p.Counts.Events
	r.Counts.AllEvents += p.Counts.AllEvents
	r.Counts.Duplicates += p.Counts.Duplicates
	r.Counts.Reads += p.Counts.Reads
	r.Counts.Unsent += p.Counts.Unsent
	r.Wrong += p.Wrong
	r.Examples = append(r.Examples, p.Examples[:min(len(p.Examples), maxExamples-len(r.Examples))]...)
	r.ActorsChecked += p.ActorsChecked
	r.Latency = merged(r.Latency, p.Latency)
	r.Departure = merged(r.Departure, p.Departure)
	r.ReadLatency = merged(r.ReadLatency, p.ReadLatency)
	r.FeeToCharge = merged(r.FeeToCharge, p.FeeToCharge)
	r.TimerLateness = merged(r.TimerLateness, p.TimerLateness)
	r.Timeline = extend(r.Timeline, len(p.Timeline))
	for i, second := range p.Timeline {
		sum := &r.Timeline[i]
		sum.Latency, sum.Reads, sum.Charges = merged(sum.Latency, second.Latency), merged(sum.Reads, second.Reads), merged(sum.Charges, second.Charges)
	}
	if p.Attempts != nil {
		r.Attempts = cmp.Or(r.Attempts, newAttempts())
		r.Attempts.add(p.Attempts)
	}
}

// Figures gives the main figures as key=value pairs, each key after prefix.
// Scripts read these: add to them, but change none.
func (r *Result) Figures(prefix string) string {
	pairs := []string{
		fmt.Sprintf("events_per_s=%.0f", r.Rate),
		fmt.Sprintf("p50_ms=%.2f", r.Latency.Ms(50)),
		fmt.Sprintf("p99_ms=%.2f", r.Latency.Ms(99)),
		fmt.Sprintf("p999_ms=%.2f", r.Latency.Ms(99.9)),
		fmt.Sprintf("max_ms=%.2f", r.Latency.Ms(100)),
	}
	if r.CPUPerEvent > 0 {
		pairs = append(pairs, fmt.Sprintf("cpu_us=%.1f", r.CPUPerEvent))
	}
	pairs = append(pairs,
		fmt.Sprintf("charge_p99_ms=%.0f", r.FeeToCharge.Ms(99)),
		fmt.Sprintf("timer_p99_ms=%.0f", r.TimerLateness.Ms(99)),
		fmt.Sprintf("unsent=%d", r.Counts.Unsent),
		fmt.Sprintf("wrong=%d", r.Wrong),
	)
	return prefix + strings.Join(pairs, " "+prefix)
}
