package replication_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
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
		_, successor := w.Leader(rig.Shard, w.Nodes[1:]...)
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("the others had no leader for %v", took)
		}
		w.Net.Heal()
		if time.Sleep(30 * time.Second); successor.Over() {
			t.Error("the shard went back to a starved node")
		}
		starve(0, 0)
		w.Leader(rig.Shard, preferred)
	})
}

// spread prefers another node for each shard, once it is told the nodes.
type spread struct {
	replication.Advisor
	nodes *atomic.Pointer[[]ident.Node]
}

func (s spread) Preference(shard ident.Shard) []ident.Node {
	if nodes := s.nodes.Load(); nodes != nil {
		return (*nodes)[shard-rig.Shard:]
	}
	return s.Advisor.Preference(shard)
}

// eachLeading has each of three nodes lead a busy shard.
func eachLeading(t *testing.T, story func(*testing.T, *world, []*replication.Lead)) {
	var nodes atomic.Pointer[[]ident.Node]
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Advisor = spread{c.Advisor, &nodes} }}
	inWorld(t, config, func(t *testing.T, w *world) {
		leads := w.divide(3)
		nodes.Store(new(rig.IDs(w.Nodes...)))
		for i, n := range w.Nodes {
			_, leads[i] = w.Leader(rig.Shard+ident.Shard(i), n)
			go func() {
				for tick := time.Tick(20 * time.Millisecond); !leads[i].Over(); {
					leads[i].Propose(cellKey(ident.Slice(i)), func(any, error) {})
					select {
					case <-tick:
					case <-leads[i].Done():
					}
				}
			}()
		}
		time.Sleep(5 * time.Second)
		story(t, w, leads)
	})
}

// The kernels or the network are what is overloaded, so no node feels starved.
func TestLatenessOnEveryLinkMovesNoShard(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second, 2500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			eachLeading(t, func(t *testing.T, w *world, leads []*replication.Lead) {
				for now := time.Duration(0); now <= delay; now += 50 * time.Millisecond {
					w.Net.SetConditions(memnet.Conditions{Delay: now})
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(time.Minute)
				w.Net.SetConditions(memnet.LAN)
				time.Sleep(20 * time.Second)
				for i, l := range leads {
					if l.Over() {
						t.Errorf("shard %d moved", i+1)
					}
				}
			})
		})
	}
}

func TestOneNodesBadLinksMoveOnlyItsShard(t *testing.T) {
	eachLeading(t, func(t *testing.T, w *world, leads []*replication.Lead) {
		bad, others := ips(w.Nodes[0]), ips(w.Nodes[1:]...)
		w.Net.Degrade(bad, others, slowLink)
		w.Net.Degrade(others, bad, slowLink)
		began := time.Now()
		w.Leader(rig.Shard, w.Nodes[1:]...)
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("it moved after %v", took)
		}
		if time.Sleep(30 * time.Second); leads[1].Over() || leads[2].Over() {
			t.Error("the others' shards moved")
		}
	})
}
