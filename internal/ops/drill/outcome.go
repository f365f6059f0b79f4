package drill

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// Outcome is what one scenario found.
type Outcome struct {
	Scenario string           `json:"scenario"`
	Nodes    int              `json:"nodes"`
	Shards   int              `json:"shards"`
	Victims  int              `json:"victims"`
	HoldS    float64          `json:"hold_s"`
	Findings []Finding        `json:"findings"`
	Verdicts checker.Verdicts `json:"verdicts,omitempty"` // on the recorded history
	// Problem is a failure that no finding is about.
	Problem  string   `json:"problem,omitempty"`
	Timeline []Second `json:"timeline,omitempty"`
	// Figures has a flood's findings as key=value pairs, for scripts.
	Figures string `json:"figures,omitempty"`
}

// Bound says what a finding's limit is worth.
type Bound string

// The bounds.
const (
	Noted   Bound = ""        // there is no limit
	Target  Bound = "target"  // needs a core for each node, and may be missed on a crowded machine
	Promise Bound = "promise" // must hold anywhere
)

// Finding is one figure.
type Finding struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit,omitempty"`
	Bound Bound   `json:"bound,omitempty"`
	Limit float64 `json:"limit,omitempty"` // the most that Value may be
}

// Missed reports whether the figure is over its limit.
func (f Finding) Missed() bool { return f.Bound != Noted && f.Value > f.Limit }

// Err reports the problems, the violations, and the missed bounds of these kinds.
func (o *Outcome) Err(bounds ...Bound) error {
	errs := []error{o.Verdicts.Violations()}
	if o.Problem != "" {
		errs = append(errs, errors.New(o.Problem))
	}
	for _, f := range o.Findings {
		for _, bound := range bounds {
			if f.Bound == bound && f.Missed() {
				errs = append(errs, fmt.Errorf("%s: %g%s, and the %s is %g", f.Name, f.Value, f.Unit, f.Bound, f.Limit))
			}
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%s: %w", o.Scenario, err)
	}
	return nil
}

func (o *Outcome) find(f Finding) {
	f.Value = math.Round(f.Value*100) / 100
	o.Findings = append(o.Findings, f)
}

func (s *stage) find(f Finding) { s.outcome.find(f) }

func (s *stage) count(bound Bound, name string, value, limit float64) {
	s.find(Finding{name, value, "", bound, limit})
}

func (s *stage) time(bound Bound, name string, value, limit time.Duration) {
	s.find(Finding{name, ms(value), " ms", bound, ms(limit)})
}

func (s *stage) note(name string, value time.Duration) { s.time(Noted, name, value, 0) }

func ms(d time.Duration) float64 { return math.Round(float64(d)/1e5) / 10 }

// Second sums up the sends that were due in one second, counted from the fault.
type Second struct {
	Second         int     `json:"s"`
	BystandersP99  float64 `json:"bystanders_p99_ms,omitempty"`
	DisplacedWorst float64 `json:"displaced_max_ms,omitempty"`
	StrandedWorst  float64 `json:"stranded_max_ms,omitempty"`
}

func timeline(displaced, bystanders, stranded probes, zero time.Time) []Second {
	first, last := math.MaxInt, math.MinInt
	bySecond := func(ps probes) map[int]probes {
		seconds := map[int]probes{}
		for _, p := range ps {
			second := int(math.Floor(p.due.Sub(zero).Seconds()))
			seconds[second] = append(seconds[second], p)
			first, last = min(first, second), max(last, second)
		}
		return seconds
	}
	d, b, s := bySecond(displaced), bySecond(bystanders), bySecond(stranded)
	var seconds []Second
	for i := first; i <= last; i++ {
		seconds = append(seconds, Second{i, ms(b[i].wait(0.99)), ms(d[i].wait(1)), ms(s[i].wait(1))})
	}
	return seconds
}
