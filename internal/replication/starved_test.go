package replication_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// hunger makes a node's ticks late, since each asks whether the node is fit.
type hunger struct {
	replication.Advisor
	on *atomic.Bool
}

func (h hunger) Fit() bool {
	if h.on.Load() {
		time.Sleep(60 * time.Millisecond)
	}
	return true
}

// inFamine gives a story the means to starve nodes: their ticks are late, and they read that much later.
func inFamine(t *testing.T, story func(t *testing.T, w *world, starve func(delay time.Duration, nodes ...int))) {
	var hungry [3]atomic.Bool
	opened := 0
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		c.Advisor = hunger{c.Advisor, &hungry[opened%3]}
		opened++
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		story(t, w, func(delay time.Duration, nodes ...int) {
			for step := range time.Duration(21) { // a backlog grows by degrees
				for _, i := range nodes {
					hungry[i].Store(delay > 0)
					w.Net.Degrade(ips(w.Nodes...), ips(w.Nodes[i]), memnet.Conditions{Delay: delay * step / 20})
				}
				time.Sleep(500 * time.Millisecond)
			}
		})
	})
}

func TestStarvationMovesNoShard(t *testing.T) {
	for name, nodes := range map[string][]int{"leader": {0}, "followers": {1, 2}, "all": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			inFamine(t, func(t *testing.T, w *world, starve func(time.Duration, ...int)) {
				lead := w.Prefer(w.Nodes[0], rig.Shard)
				defer w.keepProposing()()
				starve(800*time.Millisecond, nodes...)
				if time.Sleep(time.Minute); lead.Over() {
					t.Error("the shard moved")
				}
			})
		})
	}
}

func TestStarvedLeaderThatDiesIsReplacedAndNotHandedTheShardWhileStarved(t *testing.T) {
	inFamine(t, func(t *testing.T, w *world, starve func(time.Duration, ...int)) {
		preferred := w.Nodes[0]
		w.Prefer(preferred, rig.Shard)
		defer w.keepProposing()()
		starve(time.Millisecond, 0)
		w.Isolate(preferred)
		began := time.Now()
		_, heir := w.Leader(rig.Shard, w.Nodes[1:]...)
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("the others had no leader for %v", took)
		}
		w.Net.Heal()
		if time.Sleep(30 * time.Second); heir.Over() {
			t.Error("the shard went back to a starved node")
		}
		starve(0, 0)
		w.Leader(rig.Shard, preferred)
	})
}
