package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	leads, entries, snapshots, snapshotBytes, checks, divergences, fetched prometheus.Counter
}

func newMetrics(s *Store) metrics {
	factory := promauto.With(s.Env.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "keelhaul_replication_" + name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_replication_" + name, Help: help}, value)
	}
	gauge("replicas", "Replicas on this node.", func() float64 { return float64(s.groups.count()) })
	gauge("leading", "Shards that this node leads.", func() float64 { return float64(s.leading.Load()) })
	gauge("starved", "1 while this node is kept waiting for its processors for so long that its peers allow for it.", func() float64 {
		if s.health.starved.Load() {
			return 1
		}
		return 0
	})
	gauge("round_seconds", "How long this node lets turns gather for their entries. It is zero unless the node is busy.", func() float64 { return s.scheduler.round().Seconds() })
	gauge("log_memory_bytes", "Bytes of the logs' last entries that are kept in memory.", func() float64 { return float64(s.memory.tails.Load()) })
	return metrics{
		leads:         counter("leads_total", "Times that this node began to lead a shard."),
		entries:       counter("proposed_entries_total", "Log entries that this node proposed. Under load each holds several turns."),
		snapshots:     counter("snapshots_installed_total", "Snapshots that this node installed."),
		snapshotBytes: counter("snapshot_received_bytes_total", "Bytes of snapshots that this node received."),
		fetched:       counter("fetched_bytes_total", "Bytes of log that this node fetched from leaders, being behind or because they did not fit its window."),
		checks:        counter("checksums_compared_total", "Checksums compared with another replica's."),
		divergences:   counter("divergences_total", "Checksums that differed from another replica's. Always a fault."),
	}
}
