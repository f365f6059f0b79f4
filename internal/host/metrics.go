package host

import (
	"errors"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// stuckAfter failures in a row, a route has waited for two seconds at least.
const stuckAfter = 8

type metrics struct {
	fences, activations, turns, duplicates, failures, delivered prometheus.Counter
	attempts, callsEnded                                        *prometheus.CounterVec
	lateAnswers, abandoned, rejected, rewritten, handedOn       prometheus.Counter
	timerDelay                                                  prometheus.Histogram
	lateness                                                    *timerLateness
	steps                                                       sendSteps
}

func newMetrics(h *Host) metrics {
	factory := promauto.With(h.Env.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "keelhaul_host_" + name, Help: help})
	}
	sum := func(name, help string, count func(*shard) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_host_" + name, Help: help}, func() (total float64) {
			for _, sh := range *h.shards.Load() {
				total += float64(count(sh))
			}
			return total
		})
	}
	sum("shards", "Shards that this node hosts.", func(*shard) int { return 1 })
	sum("actors", "Actors in memory, less the idle ones that are packed.", func(sh *shard) int {
		sh.mu.Lock()
		defer sh.mu.Unlock()
		return sh.actors.count
	})
	sum("routes_waiting", "Pairs of sender and receiver with undelivered mail, of those that are in memory.", func(sh *shard) int {
		return h.relay.count(sh.outbox, func(rt *route) bool { return rt.active })
	})
	sum("routes_stuck", "Those of them whose delivery has failed for seconds.", func(sh *shard) int {
		return h.relay.count(sh.outbox, func(rt *route) bool { return rt.active && rt.failures >= stuckAfter })
	})
	h.Env.Metrics.MustRegister(backlogAges{h})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_host_queued_bytes", Help: "Memory held by messages that await their turn or its commit."},
		func() float64 { return float64(h.Memory.Used()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_host_working_bytes", Help: "Memory that turns and reads work with: states, replies, pages and unsaved rows."},
		func() float64 { return float64(h.workspace.small.Used() + h.workspace.large.Used()) })
	sum("parked", "Messages that are parked, and wait for a mended program or an operator.", func(sh *shard) int { return int(sh.parking.count.Load()) })
	sum("sweep_slices_left", "Slices whose old values the sweep has yet to finish with.", func(sh *shard) int { return sh.sweeper.oldValues.Status().Slices })
	sum("old_values_unreadable", "Values of earlier releases that the program cannot read.", func(sh *shard) int { return sh.sweeper.oldValues.Status().Unreadable })
	sum("old_values_waiting", "Values of earlier releases that the sweep waits for.", func(sh *shard) int { return sh.sweeper.oldValues.Status().Waiting })
	sum("calls_failing", "Pending calls whose last attempts have failed, up to 1,000 a shard.", func(sh *shard) int { return sh.calls.failing.count() })
	sum("shards_holding_calls", "Shards whose calls wait for an operator's release.",
		func(sh *shard) int { return oneIf(sh.session.Hold().Held) })
	sum("shards_unsettled", "Shards that park unnamed calls until an operator settles the books.",
		func(sh *shard) int { return oneIf(sh.session.Hold().Unsettled) })
	for name := range h.Services {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "keelhaul_host_service_held", Help: "1 while an operator holds a service's calls, on a node that hosts.",
			ConstLabels: prometheus.Labels{"service": name},
		}, func() float64 {
			if h.ServiceHolds == nil || len(*h.shards.Load()) == 0 {
				return 0
			}
			return float64(min(h.ServiceHolds().Since(name), 1))
		})
	}
	m := metrics{
		lateness: new(timerLateness),
		steps:    newSendSteps(h.Env.Metrics),
		callsEnded: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "keelhaul_host_calls_unanswered_total", Help: "Calls that ended without their service's answer: deadline, cancelled, gave_up, skipped or answered_by_operator.",
		}, []string{"service", "why"}),
		rewritten: counter("old_values_rewritten_total", "Values of earlier releases that the sweep has given the present form."),
		timerDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "keelhaul_host_timer_delay_seconds", Help: "Time from a timer's due time to its turn. One that was set in the past counts from then.",
			Buckets: []float64{.005, .025, .1, .5, 1, 5, 15, 60},
		}),
		attempts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "keelhaul_host_call_attempts_total", Help: "Attempts at calls to services: replied, refused, or failed and to be repeated.",
		}, []string{"service", "outcome"}),
		lateAnswers: counter("late_answers_total", "Answers dropped because their askers had timed out."),
		fences:      counter("fences_total", "Times that this node took a shard over."),
		activations: counter("activations_total", "Actors read into memory."),
		handedOn:    counter("batches_split_total", "Batches of turns that were split up, since one of them was slow."),
		turns:       counter("turns_total", "Turns committed."),
		duplicates:  counter("duplicates_total", "Sends answered from the record of their id."),
		failures:    counter("handler_failures_total", "Handlers that panicked, overran or failed."),
		delivered:   counter("mail_delivered_total", "Messages to other actors that their receivers saved."),
		abandoned:   counter("turns_abandoned_total", "Turns still unsaved when this node lost their shard."),
		rejected:    counter("turns_rejected_total", "Turns that the journal rejected for their token or position."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_host_timers_late_seconds", Help: "The most by which a timer has run late in the last 5 s, or 0 if that is under a second.",
	}, m.lateness.seconds)
	for name := range h.Services {
		for _, outcome := range endings {
			m.attempts.WithLabelValues(name, outcome) // Prometheus misses the first rise of a series that is new
		}
		for _, why := range []app.Why{app.PastDeadline, app.Cancelled, app.GaveUp, app.Skipped, answeredByOperator} {
			m.callsEnded.WithLabelValues(name, string(why))
		}
	}
	return m
}

func (m metrics) unsaved(err error) prometheus.Counter {
	if errors.Is(err, journal.ErrEnded) {
		return m.abandoned
	}
	return m.rejected
}

var backlogAgeDesc = prometheus.NewDesc("keelhaul_host_mail_backlog_seconds",
	"For how long, without a break, a kind of mail has waited on the disk. It is chained if mail or timers send it.",
	[]string{"type", "message", "chained"}, nil)

// backlogAges collects [Host.kindsOfMail].
type backlogAges struct{ host *Host }

func (backlogAges) Describe(to chan<- *prometheus.Desc) { to <- backlogAgeDesc }

func (b backlogAges) Collect(to chan<- prometheus.Metric) {
	for _, m := range b.host.kindsOfMail() {
		to <- prometheus.MustNewConstMetric(backlogAgeDesc, prometheus.GaugeValue, float64(m.ForMs)/1000, m.Type, m.Message, strconv.FormatBool(m.Chained))
	}
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
