package disk

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A wait of over longWait is logged. For quietAfterWait from then, only one that is twice as long is.
const longWait, quietAfterWait = 100 * time.Millisecond, 5 * time.Second

// writeWaits has a meter for each thing that can hold up a node's writes, apart from the fsync that all must have.
type writeWaits struct {
	seconds *prometheus.CounterVec

	checkpoint waitMeter // the log is too long
	flush      waitMeter // the memtable is full
	log        waitMeter // too much waits for an fsync
	compaction waitMeter // a large write waits for the debt
}

// newWriteWaits takes the source of the figures that a long wait is logged with.
func newWriteWaits(log *slog.Logger, figures func() []any) *writeWaits {
	w := &writeWaits{seconds: prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "keelhaul_disk_write_wait_seconds_total",
		Help: "Time in which the store held back any write, by what that waited for.",
	}, []string{"cause"})}
	for cause, m := range map[string]*waitMeter{
		"checkpoint": &w.checkpoint, "flush": &w.flush, "log": &w.log, "compaction": &w.compaction,
	} {
		m.seconds = w.seconds.WithLabelValues(cause)
		m.report = func(took time.Duration) {
			log.Info("writes waited for the store", append([]any{"cause", cause, "ms", took.Milliseconds()}, figures()...)...)
		}
	}
	return w
}

// A waitMeter times the waits of one cause. Time in which several writes wait counts once.
type waitMeter struct {
	seconds prometheus.Counter
	report  func(took time.Duration)

	mu         sync.Mutex
	waiting    int
	counted    time.Time // up to when, while any waits
	reported   time.Duration
	reportedAt time.Time
}

// begin starts a wait. Its end must not be called under a lock of the store.
func (m *waitMeter) begin() (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	began := time.Now()
	m.waiting++
	if m.waiting == 1 {
		m.counted = began
	}
	return func() {
		took := time.Since(began)
		notable := m.end(took)
		if notable {
			m.report(took)
		}
	}
}

func (m *waitMeter) end(took time.Duration) (notable bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.seconds.Add(now.Sub(m.counted).Seconds())
	m.waiting, m.counted = m.waiting-1, now
	if took <= longWait || took < 2*m.reported && now.Sub(m.reportedAt) < quietAfterWait {
		return false
	}
	m.reported, m.reportedAt = took, now
	return true
}

// lagFigures says, for a line of the log, how far the flushes and the checkpoint are behind.
func lagFigures(f *flusher) []any {
	figures := []any{
		"memtable_mib", f.store.recent.Sizes().Total >> 20, "window_mib", f.window >> 20,
		"last_flush_ms", f.lastFlush.Load(), "spill_mib", f.store.entries.due.Load() >> 20,
	}
	if log := f.log.Load(); log != nil {
		figures = append(figures, "log_segments", log.Length())
	}
	return figures
}

// timeInto is deferred, and records how many milliseconds its caller took.
func timeInto(ms *atomic.Int64, began time.Time) { ms.Store(time.Since(began).Milliseconds()) }
