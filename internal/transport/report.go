package transport

import (
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	connections                    prometheus.Gauge
	writes, frames, bytes          prometheus.Counter
	dropped, failedDials, rejected prometheus.Counter
	silences                       prometheus.Counter
}

func newMetrics(r *prometheus.Registry) *metrics {
	const prefix = "keelhaul_transport_"
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(r).NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		connections: promauto.With(r).NewGauge(prometheus.GaugeOpts{Name: prefix + "connections", Help: "Open connections to and from other nodes."}),
		writes:      counter("writes_total", "Writes to other nodes. Each carries one or more frames."),
		frames:      counter("sent_frames_total", "Frames sent to other nodes."),
		bytes:       counter("sent_bytes_total", "Bytes sent to other nodes."),
		dropped:     counter("dropped_posts_total", "Posts dropped because the peer was down or its queue full."),
		failedDials: counter("failed_dials_total", "Attempts to connect to another node that failed."),
		silences:    counter("silences_total", "Times that a busy peer fell silent, for 220 ms or more."),
		rejected:    counter("rejected_connections_total", "Connections to the cluster port that were turned away or sent garbage."),
	}
}

const warnEvery = 5 * time.Second

// throttledLog keeps whoever can reach the port from filling the disk with log lines.
type throttledLog struct {
	log *slog.Logger

	mu      sync.Mutex
	next    time.Time
	omitted int
}

func (l *throttledLog) warn(msg string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.next) {
		l.omitted++
		return
	}
	if l.omitted > 0 {
		args = append(args, "warnings_omitted", l.omitted)
	}
	l.log.Warn(msg, args...)
	l.next, l.omitted = time.Now().Add(warnEvery), 0
}
