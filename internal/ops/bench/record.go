package bench

import "math"

// Record is one line of a file in bench/results.
type Record struct {
	Commit   string `json:"commit"` // of the nodes
	Date     string `json:"date"`
	Machines string `json:"machines"`
	Command  string `json:"command"`
	Variant  string `json:"variant"`
	Result   any    `json:"result"`
}

// Summary is a result without its histograms and timeline.
type Summary struct {
	Rate    float64 `json:"events_per_s"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Max     float64 `json:"max_ms"`
	CPU     float64 `json:"cpu_us"`
	Reads   float64 `json:"reads_per_s"`
	ReadP99 float64 `json:"read_p99_ms"`
	Unsent  int64   `json:"unsent"`
	Wrong   int64   `json:"wrong"`
}

// Summary rounds the main figures.
func (r *Result) Summary() Summary {
	ms := func(h *Histogram, percentile float64) float64 { return math.Round(100*h.Ms(percentile)) / 100 }
	return Summary{
		Rate: math.Round(r.Rate), CPU: math.Round(r.CPUPerEvent),
		P50: ms(r.Latency, 50), P99: ms(r.Latency, 99), P999: ms(r.Latency, 99.9), Max: ms(r.Latency, 100),
		Reads: math.Round(float64(r.ReadLatency.Count()) / r.Workload.Duration.Seconds()), ReadP99: ms(r.ReadLatency, 99),
		Unsent: r.Counts.Unsent, Wrong: r.Wrong,
	}
}
