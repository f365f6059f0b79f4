package bench

import (
	"cmp"
	"math"
	"time"
)

// schedule says when each of one part's events is due. Its rate is low during the
// warm-up, then rises evenly to the peak, and stays there. Times are in seconds.
type schedule struct {
	low, peak    float64 // events a second
	warmup, rise float64
	events       int64 // in all
}

func newSchedule(w Workload, share float64) schedule {
	s := schedule{
		low: float64(cmp.Or(w.RiseFrom, w.Rate)) * share, peak: float64(w.Rate) * share,
		warmup: w.Warmup.Seconds(), rise: w.Rise.Seconds(),
	}
	s.events = int64(s.beforePeak() + s.peak*(w.Duration-w.Rise).Seconds() + 0.5)
	return s
}

func (s schedule) beforeRise() float64 { return s.low * s.warmup }
func (s schedule) beforePeak() float64 { return s.beforeRise() + (s.low+s.peak)/2*s.rise }

// due returns how long after the start an event is due, counting events from 0.
func (s schedule) due(event int64) time.Duration {
	var at float64
	switch n := float64(event); {
	case n >= s.beforePeak():
		at = s.warmup + s.rise + (n-s.beforePeak())/s.peak
	case n >= s.beforeRise():
		n -= s.beforeRise()
		reached := math.Sqrt(s.low*s.low + 2*n*(s.peak-s.low)/s.rise)
		at = s.warmup + n/((s.low+reached)/2)
	default:
		at = n / s.low
	}
	return time.Duration(math.Round(at * float64(time.Second)))
}
