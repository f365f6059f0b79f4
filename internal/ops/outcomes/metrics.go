package outcomes

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	outcomesDesc = prometheus.NewDesc("keelhaul_handler_outcomes_total",
		"What came of a handler's messages: applied, refused, or failed and so not consumed.",
		[]string{"type", "message", "outcome"}, nil)
	refusedMailDesc = prometheus.NewDesc("keelhaul_handler_refused_mail_total",
		"Those of its refusals that were of mail, whose sender is not told.", []string{"type", "message"}, nil)
	durationDesc = prometheus.NewDesc("keelhaul_handler_duration_seconds",
		"Time of a handler's run, with the decoding and encoding of its values.", []string{"type", "message"}, nil)
	buildAgeDesc = prometheus.NewDesc("keelhaul_node_build_age_seconds",
		"Time since this node first ran its present build.", nil, nil)
)

// collector gives every series from the start, since Prometheus misses the first rise of one that is new.
type collector struct{ table *Table }

func (collector) Describe(to chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{outcomesDesc, refusedMailDesc, durationDesc, buildAgeDesc} {
		to <- desc
	}
}

func (c collector) Collect(to chan<- prometheus.Metric) {
	age := c.table.Env.Now().Sub(time.UnixMilli(c.table.past.SinceMs))
	to <- prometheus.MustNewConstMetric(buildAgeDesc, prometheus.GaugeValue, age.Seconds())
	for _, h := range c.table.handlers {
		count := func(desc *prometheus.Desc, n int64, outcome ...string) {
			labels := append([]string{h.actorType, h.message}, outcome...)
			to <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), labels...)
		}
		count(outcomesDesc, h.applied.Load(), "applied")
		count(outcomesDesc, h.refused.Load(), "refused")
		count(outcomesDesc, h.failed.Load(), "failed")
		count(refusedMailDesc, h.refusedMail.Load())

		runs, upTo := uint64(0), map[float64]uint64{}
		for bucket := range h.runs {
			runs += uint64(h.runs[bucket].Load())
			if bucket < len(bounds) {
				upTo[bounds[bucket].Seconds()] = runs
			}
		}
		seconds := time.Duration(h.runNs.Load()).Seconds()
		to <- prometheus.MustNewConstHistogram(durationDesc, runs, seconds, upTo, h.actorType, h.message)
	}
}
