package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// SampleEvery is how seldom a send's steps are timed. It is prime, so that no size of batch always has the same one picked.
const SampleEvery = 61

// StepMetric has over a hundred series, so it is scraped only on request.
const StepMetric = "keelhaul_send_step_seconds"

// NewStep registers the histogram of one step on a send's way. All steps are one metric, so that they can be compared.
func NewStep(registry prometheus.Registerer, step string) prometheus.Histogram {
	return promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
		Name: StepMetric, ConstLabels: prometheus.Labels{"step": step},
		Help:    "Time in each step, of one in 61 sends, or for admission of one in 61 clients' requests.",
		Buckets: []float64{.0001, .00025, .0005, .001, .002, .004, .008, .016, .025, .05, .1, .25, .5, 1},
	})
}
