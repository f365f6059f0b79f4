package admission

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

type metrics struct {
	rounds   prometheus.Histogram
	step     prometheus.Histogram
	requests atomic.Uint64 // of clients, that have started
	waits    [classes]prometheus.Observer
	refusals map[*api.Error]prometheus.Counter
}

func newMetrics(registry *prometheus.Registry, q *Queue) *metrics {
	const prefix = "keelhaul_admission_"
	with := promauto.With(registry)
	locked := func(read func(*scheduler) float64) func() float64 {
		return func() float64 {
			q.mu.Lock()
			defer q.mu.Unlock()
			return read(&q.scheduler)
		}
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "quantum", Help: "Work that a round lets out, in small sends."},
		locked(func(s *scheduler) float64 { return s.quantum }))
	waits := with.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + "wait_seconds", Help: "Time in the admission queue, of the tasks that had to wait.", Buckets: []float64{.005, .025, .1, .5, 2},
	}, []string{"class"})
	refusals := with.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "refusals_total", Help: "Work refused, by what was short: processors, memory, the disks of a shard, or the window to another node.",
	}, []string{"cause"})

	m := &metrics{
		rounds: with.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "round_seconds", Help: "Scheduling delay: the time that the processors took to finish what could run.", Buckets: []float64{.001, .003, .01, .03, .1},
		}),
		step:     NewStep(registry, "admission"),
		refusals: map[*api.Error]prometheus.Counter{},
	}
	for refusal, cause := range map[*api.Error]string{ErrProcessors: "processors", ErrMemory: "memory", ErrDisks: "disks", ErrWindow: "window"} {
		m.refusals[refusal] = refusals.WithLabelValues(cause)
	}
	for c := range causes {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: prefix + "overloaded", Help: "1 while the node refuses work, or keeps it waiting, for want of this.", ConstLabels: prometheus.Labels{"cause": c.String()},
		}, func() float64 {
			if q.isShort(c) {
				return 1
			}
			return 0
		})
	}
	for class := range classes {
		m.waits[class] = waits.WithLabelValues(class.String())
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "waiting", Help: "Tasks in the admission queue.", ConstLabels: prometheus.Labels{"class": class.String()}},
			locked(func(s *scheduler) float64 { return float64(s.waiting[class]) }))
	}
	return m
}

// started samples the waits of clients' tasks, including those that had none.
func (m *metrics) started(t *Task, waited time.Duration) {
	if t.Class == Client && m.requests.Add(1)%SampleEvery == 0 {
		m.step.Observe(waited.Seconds())
	}
}

func (m *metrics) refused(refusal *api.Error) {
	if counter := m.refusals[refusal]; counter != nil {
		counter.Inc()
	}
}
