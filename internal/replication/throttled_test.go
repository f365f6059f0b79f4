package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

func TestABusyFollowerGainsOnAShardThatWritesFasterThanItMayCopy(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l, follower := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		follower.Crash()
		w.fill(l, 40, 100<<10)
		time.Sleep(5 * time.Second) // the entries leave the leader's memory
		follower.Restart()
		follower.Store.LimitCopies(1 << 20)
		var fetched float64
		for range 8 { // seconds, of 8 MiB each
			fetched = follower.Metric("keelhaul_replication_fetched_bytes_total")
			for range 80 {
				w.set(l, 1, make([]byte, 100<<10))
				time.Sleep(time.Second / 80)
			}
		}
		if more := follower.Metric("keelhaul_replication_fetched_bytes_total") - fetched; fetched == 0 || more > 0 {
			t.Errorf("the follower fetched %.0f bytes, and %.0f more in the last second", fetched, more)
		}
		if n := follower.Metric("keelhaul_replication_snapshots_installed_total"); n > 0 {
			t.Errorf("it fell behind the log, and took %.0f snapshots", n)
		}
	})
}

func TestNoThrottleHoldsACopyThatCommitsWaitFor(t *testing.T) {
	for name, busy := range map[string][]int{"sender": {0}, "receiver": {2}, "both": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}, func(t *testing.T, w *world) {
				l, behind := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
				behind.Crash()
				w.fill(l, 256, 128<<10)
				time.Sleep(time.Minute)
				behind.Restart()
				for _, i := range busy {
					w.Nodes[i].Store.LimitCopies(1 << 20)
				}
				installed := func() bool { return behind.Metric("keelhaul_replication_snapshots_installed_total") > 0 }
				if time.Sleep(2 * time.Second); installed() {
					t.Fatal("a copy that nothing waited for was not throttled")
				}
				w.Nodes[1].Crash()
				if time.Sleep(4 * time.Second); !installed() {
					t.Error("the shard has had no majority for 4 s, and its copy is still under way")
				}
			})
		})
	}
}
