package job

import (
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// whole is the subject of a trouble that has ended the job.
	whole = "job"
	// remindEvery is how often a trouble that lasts is logged.
	remindEvery = time.Minute
)

// Status is how one job is doing. It is safe for concurrent use.
type Status struct {
	Log                  *slog.Logger
	Records, DeadLetters prometheus.Counter
	Behind               prometheus.Gauge

	name     string
	mu       sync.Mutex
	troubles map[string]trouble // by subject
}

type trouble struct {
	text   string
	logged time.Time
}

// Report says what is now wrong with some subject, or with nil that nothing is.
func (s *Status) Report(subject string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.troubles[subject]; err == nil {
		delete(s.troubles, subject)
	} else if old.text != err.Error() || time.Since(old.logged) > remindEvery {
		s.troubles[subject] = trouble{err.Error(), time.Now()}
		s.Log.Error(err.Error())
	}
}

// Started ends the troubles of the job's earlier runs.
func (s *Status) Started() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, stopped := s.troubles[whole]; stopped {
		clear(s.troubles)
		s.Log.Info("running")
	}
}

func (s *Status) lines() (lines []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, subject := range slices.Sorted(maps.Keys(s.troubles)) {
		lines = append(lines, s.name+": "+s.troubles[subject].text)
	}
	return lines
}

// Board has the status of every job.
type Board struct {
	registry *prometheus.Registry
	jobs     []*Status
}

// NewBoard returns one without jobs.
func NewBoard() *Board { return &Board{registry: prometheus.NewRegistry()} }

// Add makes the status of a job that has not started yet. All calls come before [Board.Handler].
func (b *Board) Add(name string) *Status {
	with := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"name": name}, b.registry))
	s := &Status{
		Log: slog.With("name", name), name: name, troubles: map[string]trouble{whole: {text: "starting"}},
		Records:     with.NewCounter(prometheus.CounterOpts{Name: "keelhaul_connect_records_total", Help: "Records that have been dealt with, repeats included."}),
		DeadLetters: with.NewCounter(prometheus.CounterOpts{Name: "keelhaul_connect_dead_letters_total", Help: "Records that have gone to the dead-letter topic."}),
		Behind:      with.NewGauge(prometheus.GaugeOpts{Name: "keelhaul_connect_behind_seconds", Help: "The age of a source's oldest unanswered record, or of the oldest turn in a sink's last page."}),
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_connect_troubles", Help: "How many things are wrong. /readyz lists them."},
		func() float64 { return float64(len(s.lines())) })
	b.jobs = append(b.jobs, s)
	return s
}

// Handler serves /metrics and /readyz.
func (b *Board) Handler() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(b.registry, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		var lines []string
		for _, s := range b.jobs {
			lines = append(lines, s.lines()...)
		}
		if len(lines) > 0 {
			http.Error(w, strings.Join(lines, "\n"), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ready")
		}
	})
	return routes
}
