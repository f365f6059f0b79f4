package gateway

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

type metrics struct {
	requests           *prometheus.CounterVec
	latency            *prometheus.HistogramVec
	sends              *prometheus.CounterVec
	applied, duplicate prometheus.Counter
	overloaded         prometheus.Counter
	exporter, runtime  http.Handler
	withSteps          http.Handler
}

func newMetrics(registry *prometheus.Registry, requests, reports *admission.Budget) *metrics {
	// Every name at /metrics has our prefix. Stock dashboards want the process's without it, so those have a page of their own too.
	stock := prometheus.NewRegistry()
	for _, to := range []prometheus.Registerer{prometheus.WrapRegistererWithPrefix("keelhaul_", registry), stock} {
		to.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	}

	with := promauto.With(registry)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_http_in_flight_bytes",
		Help: "Memory claimed by requests in flight. Requests are shed when it reaches the budget.",
	}, func() float64 { return float64(requests.Used() + reports.Used()) })
	m := &metrics{
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "keelhaul_http_requests_total",
			Help: "HTTP requests answered.",
		}, []string{"route", "status"}),
		latency: with.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "keelhaul_http_request_duration_seconds",
			Help:    "Time from a request's headers to its response, on the routes send, batch and read.",
			Buckets: []float64{.001, .002, .003, .005, .0075, .01, .015, .02, .03, .05, .075, .1, .15, .25, .5, 1, 2.5, 5, 15},
		}, []string{"route"}),
		sends: with.NewCounterVec(prometheus.CounterOpts{
			Name: "keelhaul_http_sends_total",
			Help: "Sends answered, alone or in batches, by outcome: applied, duplicate or an error's code.",
		}, []string{"outcome"}),
		exporter:  promhttp.HandlerFor(withoutSteps(registry), promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}),
		withSteps: promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}),
		runtime:   promhttp.HandlerFor(stock, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}),
	}
	m.applied, m.duplicate = m.sends.WithLabelValues("applied"), m.sends.WithLabelValues("duplicate")
	m.overloaded = m.sends.WithLabelValues(string(api.CodeOverloaded))
	for _, code := range []api.Code{api.CodeUnavailable, api.CodeMinority} {
		m.sends.WithLabelValues(string(code)) // Prometheus misses the first rise of a series that is new
	}
	return m
}

func withoutSteps(all prometheus.Gatherer) prometheus.GathererFunc {
	return func() ([]*dto.MetricFamily, error) {
		families, err := all.Gather()
		return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return f.GetName() == admission.StepMetric }), err
	}
}

// metricRoutes serves /metrics.
type metricRoutes struct {
	metrics  *metrics
	accounts *admission.Accounts[string, account]
}

func (g metricRoutes) scrape(x *exchange) error {
	if x.r.URL.Query().Get("steps") == "true" {
		return g.export(x, g.metrics.withSteps)
	}
	return g.export(x, g.metrics.exporter)
}

func (g metricRoutes) scrapeRuntime(x *exchange) error { return g.export(x, g.metrics.runtime) }

// export serves a page of metrics. The answer is made first, so that a slow reader holds only its bytes.
func (g metricRoutes) export(x *exchange, exporter http.Handler) error {
	page := g.gather(x, exporter)
	if err := x.memory.holdReport(page.Len()); err != nil {
		return err
	}
	maps.Copy(x.w.Header(), page.header)
	x.writeReport(cmp.Or(page.status, http.StatusOK), page.header["Content-Type"], bytes.Clone(page.Bytes()))
	return nil
}

func (g metricRoutes) gather(x *exchange, exporter http.Handler) *recording {
	turn := &g.accounts.Of(x.caller.Token).gathering
	turn.Lock()
	defer turn.Unlock()
	page := &recording{header: http.Header{}}
	exporter.ServeHTTP(page, x.r)
	return page
}

// recording is a response in memory.
type recording struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *recording) Header() http.Header    { return r.header }
func (r *recording) WriteHeader(status int) { r.status = status }

func (m *metrics) countSends(results ...api.Result) {
	applied := 0
	for _, r := range results {
		switch {
		case r.Err != nil && r.Err.Code == api.CodeOverloaded:
			m.overloaded.Inc()
		case r.Err != nil:
			m.sends.WithLabelValues(string(r.Err.Code)).Inc()
		case r.Ack.Duplicate:
			m.duplicate.Inc()
		default:
			applied++
		}
	}
	m.applied.Add(float64(applied))
}

// countBatch counts the sends of a batch that is turned away whole.
func (m *metrics) countBatch(outcome api.Code, sends int) {
	m.sends.WithLabelValues(string(outcome)).Add(float64(sends))
}

// routeMetrics has its labels looked up ahead of time for the common case.
type routeMetrics struct {
	ok       prometheus.Counter // nil unless the route is timed
	byStatus *prometheus.CounterVec
	latency  prometheus.Observer // nil unless the route is timed
}

func (m *metrics) forRoute(name string) routeMetrics {
	byStatus := m.requests.MustCurryWith(prometheus.Labels{"route": name})
	r := routeMetrics{byStatus: byStatus}                    // most routes are never asked, and have no series until they are
	if name == "send" || name == "batch" || name == "read" { // each costs 22 series a node
		r.ok, r.latency = byStatus.WithLabelValues("200"), m.latency.WithLabelValues(name)
	}
	return r
}

func (m *routeMetrics) observe(status int, took time.Duration) {
	if m.latency != nil {
		m.latency.Observe(took.Seconds())
	}
	if status == http.StatusOK && m.ok != nil {
		m.ok.Inc()
		return
	}
	m.byStatus.WithLabelValues(strconv.Itoa(status)).Inc()
}
