package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

// How long a wait in the queue takes goes by the cores, so the waits are counted.
func TestBugTimersWaitBehindOneActorsBacklog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		metrics := prometheus.NewRegistry()
		w.queue = admission.NewQueue(admission.Config{
			Env: env.Env{Metrics: metrics}, Memory: admission.NewBudget(1 << 20),
			Debt: func() int { return 100 }, // which starves it, even in virtual time
		})
		t.Cleanup(w.queue.Close)
		w.moveTo(w.Nodes[1])
		w.run("large", "set", errand{Timers: 8000, Query: note{Refuse: true, Hang: time.Second}})
		w.Must(w.send("small", note{Line: "set", In: time.Second, Then: &note{Line: "fired"}}).err)
		w.awaitPosition("small", 2, 15*time.Second)
		families, err := metrics.Gather()
		w.Must(err)
		var waits uint64
		for _, family := range families {
			for _, m := range family.Metric {
				if strings.HasSuffix(family.GetName(), "wait_seconds") {
					waits += m.Histogram.GetSampleCount()
				}
			}
		}
		if waits > 250 { // half of what the rows that it passes over would take, at 16 to a wait
			t.Errorf("the scan has waited in the queue %d times", waits)
		}
	})
}
