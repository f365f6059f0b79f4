package disk

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

var (
	usedDesc    = prometheus.NewDesc("keelhaul_disk_used_bytes", "Space taken by the store.", nil, nil)
	freeDesc    = prometheus.NewDesc("keelhaul_disk_free_bytes", "Space left on the data folder's file system.", nil, nil)
	sizeDesc    = prometheus.NewDesc("keelhaul_disk_size_bytes", "The size of that file system.", nil, nil)
	neededDesc  = prometheus.NewDesc("keelhaul_disk_needed_bytes", "With less space left than this, turns may be held back.", nil, nil)
	debtDesc    = prometheus.NewDesc("keelhaul_disk_compaction_debt_bytes", "Estimated bytes that compactions have yet to rewrite.", nil, nil)
	readAmpDesc = prometheus.NewDesc("keelhaul_disk_read_amplification", "Tables that a read may have to consult.", nil, nil)
	mergedDesc  = prometheus.NewDesc("keelhaul_disk_merged_bytes_total", "Bytes that the sorted runs' merges have written.", nil, nil)
	backlogDesc = prometheus.NewDesc("keelhaul_disk_merge_debt", "Flushes by which merges are too far behind. Above 0, sends are slowed.", nil, nil)
	stalledDesc = prometheus.NewDesc("keelhaul_disk_stalled", "1 while a write or a read has been stuck for seconds.", nil, nil)
)

// metrics reports on an open disk.
type metrics struct {
	space   *space
	stalled func() bool
	debt    func() int
	syncs   prometheus.Histogram
	waits   prometheus.Collector

	mu    sync.Mutex
	store *Store // nil once closed; a scrape may outlive the disk
}

func newSyncHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "keelhaul_disk_sync_duration_seconds",
		Help:    "Time taken by syncs of the write-ahead log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	})
}

// SyncTime is how many syncs of the log there have been, and how long they took together.
func (d *Disk) SyncTime() (syncs uint64, total time.Duration) {
	var m dto.Metric
	_ = d.metrics.syncs.Write(&m) // a histogram's never fails
	return m.GetHistogram().GetSampleCount(), time.Duration(m.GetHistogram().GetSampleSum() * float64(time.Second))
}

func (m *metrics) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.store = nil
}

func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	m.syncs.Describe(out)
	out <- prometheus.NewDesc("keelhaul_disk_runs_depth", "Runs.", nil, nil)
	out <- prometheus.NewDesc("keelhaul_disk_runs_added_bytes_total", "Added.", nil, nil)
	m.waits.Describe(out)
	for _, desc := range []*prometheus.Desc{usedDesc, freeDesc, sizeDesc, neededDesc, debtDesc, readAmpDesc, mergedDesc, backlogDesc, stalledDesc} {
		out <- desc
	}
}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value uint64) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value))
	}
	m.syncs.Collect(out)
	m.waits.Collect(out)
	if m.stalled() {
		gauge(stalledDesc, 1)
		return // the rest might wait for the disk
	}
	gauge(stalledDesc, 0)
	if usage, err := m.space.measure(); err == nil {
		gauge(freeDesc, usage.AvailBytes)
		gauge(sizeDesc, usage.TotalBytes)
		gauge(neededDesc, ampleFrom(usage, m.space.buffer))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.store != nil {
		store, sorted := m.store.tree.db.Metrics(), m.store.tree.runs.View()
		defer sorted.Release()
		gauge(usedDesc, m.usedBytes())
		gauge(debtDesc, store.Compact.EstimatedDebt)
		gauge(backlogDesc, uint64(m.debt()))
		gauge(prometheus.NewDesc("keelhaul_disk_runs_depth", "Runs.", nil, nil), uint64(sorted.Depth()))
		added, _ := m.store.tree.runs.Written()
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("keelhaul_disk_runs_added_bytes_total", "Added.", nil, nil), prometheus.CounterValue, float64(added))
		_, merged := m.store.tree.runs.Written()
		out <- prometheus.MustNewConstMetric(mergedDesc, prometheus.CounterValue, float64(merged))
		gauge(readAmpDesc, uint64(max(store.ReadAmp(), sorted.Depth())))
	}
}
