package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

func TestReplayAfterALongAbsenceWaitsUnlessItIsNeeded(t *testing.T) {
	for name, story := range map[string]struct {
		away        time.Duration
		needed      bool
		least, most time.Duration
	}{
		"a short absence":  {away: 20 * time.Second, most: 2 * time.Second},
		"a long one":       {away: 5 * time.Minute, least: 7 * time.Second, most: 32 * time.Second},
		"but it is needed": {away: 5 * time.Minute, needed: true, most: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				laggard := w.Nodes[2]
				l := w.Prefer(w.Nodes[0], rig.Shard)
				time.Sleep(time.Second)
				w.Isolate(laggard)
				time.Sleep(story.away)
				w.fill(l, 2048, 10)

				w.Net.Heal()
				healed := time.Now()
				if time.Sleep(time.Second); story.needed {
					w.Nodes[1].Crash()
					w.set(l, 1, []byte("the leader never loses its quorum"))
				}
				for laggard.Store.Replicas()[0].Applied < 2048 && time.Since(healed) < time.Minute {
					time.Sleep(100 * time.Millisecond)
				}
				if took := time.Since(healed); took < story.least || took > story.most {
					t.Errorf("it caught up after %v", took)
				}
				w.converge(laggard)
			})
		})
	}
}
