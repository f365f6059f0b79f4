package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// One row takes 30 s to cross the link, in a snapshot or in the log. It must cross once.
func TestBugLargeStateNeverCrossesANarrowLink(t *testing.T) {
	const size, bytesPerSecond = 3 << 20, 100 << 10
	for name, replicas := range map[string]int{"snapshot": 2, "log": 3} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 3, Replicas: replicas}, func(t *testing.T, w *world) {
				l, far := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
				far.Narrow(bytesPerSecond)
				defer far.Narrow(0)
				w.fill(l, 1, size)
				for began := time.Now(); !l.Reshape(rig.IDs(w.Nodes...)) || len(w.rows(far)) == 0; time.Sleep(time.Second) {
					if time.Since(began) > 40*time.Second {
						t.Fatal("the row has not crossed")
					}
				}
				w.converge(far)
				if installed := far.Metric("keelhaul_replication_snapshots_installed_total"); installed != float64(3-replicas) {
					t.Errorf("it has installed %.0f snapshots", installed)
				}
			})
		})
	}
}
