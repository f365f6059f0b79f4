package vitals

import (
	"encoding/json"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// forgetAfter is when the last look is too old to compare with: an average over
// an hour would pass for the present.
const forgetAfter = 10 * time.Second

// answer is a report as it travels. It is JSON, as it will be when it leaves the
// cluster. Percentiles do not add up, so the histograms come too.
type answer struct {
	api.Report
	NowMs        int64
	Sends, Syncs histogram
	Handlers     []api.Handler
}

// serve answers the nodes that ask for this one's report.
func (m *Monitor) serve() {
	var (
		last   reading
		report answer
	)
	for {
		select {
		case <-m.stop:
			return
		case reply := <-m.askers:
			if time.Since(last.at) >= freshFor {
				now := m.read()
				report, last = now.report(last), now
			}
			m.Describe(&report.Report)
			report.MailBacklogs, report.FailingCalls = m.Host.MailBacklogs(), m.Host.FailingCalls()
			report.MailHolds = m.Host.MailHolds()
			report.Hosting, report.NowMs = m.Host.Hosting(), m.Env.Now().UnixMilli()
			data, _ := json.Marshal(report) // on an error, the asker takes this node for silent
			reply(data)
		}
	}
}

// reading is a node's metrics at one moment.
type reading struct {
	at       time.Time
	metrics  map[string][]*dto.Metric
	busiest  map[ident.Actor]int
	handlers []api.Handler
}

func (m *Monitor) read() reading {
	r := reading{at: time.Now(), metrics: map[string][]*dto.Metric{}, busiest: m.Host.Busiest()}
	if m.Handlers != nil {
		r.handlers = m.Handlers()
	}
	families, _ := m.Env.Metrics.Gather() // it returns all that it could gather
	for _, f := range families {
		r.metrics[f.GetName()] = f.Metric
	}
	return r
}

// series lists those of a metric that have one of the label values, or all if none is given.
func (r reading) series(name string, values []string) []*dto.Metric {
	return slices.DeleteFunc(slices.Clone(r.metrics[name]), func(m *dto.Metric) bool {
		return len(values) > 0 && !slices.ContainsFunc(m.Label, func(l *dto.LabelPair) bool { return slices.Contains(values, l.GetValue()) })
	})
}

func (r reading) sum(name string, values ...string) (sum float64) {
	for _, m := range r.series(name, values) {
		sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
	}
	return sum
}

func (r reading) histogram(name string, values ...string) (h histogram) {
	for _, m := range r.series(name, values) {
		h = h.plus(histogramOf(m.GetHistogram()), 1)
	}
	return h
}

func (r reading) report(last reading) answer {
	level := func(name string) int64 { return int64(r.sum(name)) }
	a := answer{Report: api.Report{
		ParksCalls:  true,
		Actors:      level("keelhaul_host_actors"),
		Parked:      level("keelhaul_host_parked"),
		TimersLateS: level("keelhaul_host_timers_late_seconds"),
		StuckRoutes: level("keelhaul_host_routes_stuck"),
		Sweep: api.SweepReport{
			SlicesLeft: level("keelhaul_host_sweep_slices_left"), Unreadable: level("keelhaul_host_old_values_unreadable"), Waiting: level("keelhaul_host_old_values_waiting"),
		},
		Divergences: level("keelhaul_replication_divergences_total"),
		MemoryBytes: level("keelhaul_process_resident_memory_bytes"),
		DiskUsed:    level("keelhaul_disk_used_bytes"),
		DiskFree:    level("keelhaul_disk_free_bytes"),
		DiskNeeded:  level("keelhaul_disk_needed_bytes"),
		DiskSize:    level("keelhaul_disk_size_bytes"),
	}}
	window := r.at.Sub(last.at)
	if window > forgetAfter {
		a.Handlers = r.handlers
		return a
	}
	a.Handlers = withRates(r.handlers, last.handlers, window)

	rate := func(name string, values ...string) float64 {
		return round((r.sum(name, values...) - last.sum(name, values...)) / window.Seconds())
	}
	timed := func(name string, values ...string) histogram {
		return r.histogram(name, values...).plus(last.histogram(name, values...), -1)
	}
	a.Sends, a.Syncs = timed("keelhaul_http_request_duration_seconds", "send", "batch"), timed("keelhaul_disk_sync_duration_seconds")
	a.Load = api.Load{
		Measured:     true,
		Sends:        rate("keelhaul_http_sends_total"),
		Unserved:     rate("keelhaul_http_sends_total", string(api.CodeUnavailable), string(api.CodeMinority)),
		Shed:         rate("keelhaul_http_sends_total", string(api.CodeOverloaded)),
		Turns:        rate("keelhaul_host_turns_total"),
		Failures:     rate("keelhaul_host_handler_failures_total"),
		FailedCalls:  rate("keelhaul_host_call_attempts_total", "failed"),
		CopiedBytes:  rate("keelhaul_replication_snapshot_received_bytes_total"),
		Cores:        rate("keelhaul_process_cpu_seconds_total"),
		SendDuration: a.Sends.spread(),
		SyncDuration: a.Syncs.spread(),
	}
	for actor, turns := range r.busiest {
		a.Load.Hot = append(a.Load.Hot, api.HotActor{Actor: actor.String(), Turns: round(float64(turns) / window.Seconds())})
	}
	a.Load.Hot = hottest(a.Load.Hot)
	return a
}
