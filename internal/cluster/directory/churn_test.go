package directory

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

var churnSeeds = flag.Uint64("churn", 0, "how many seeds TestChurn tries, instead of those that once failed")

// These found the two faults in journal/decisions/22-repair.md. A seed fixes the schedule
// but not the order of goroutines, so each failed in only some of its runs.
var onceFailed = []uint64{67, 137, 186, 363}

// Nodes crash and links break while others join, drain and are rebuilt, so that
// moves and splits are interrupted at every step. Afterwards the cluster must
// become whole, with every mark on exactly the nodes that the table names.
func TestChurn(t *testing.T) {
	seeds := onceFailed
	if *churnSeeds > 0 {
		seeds = nil
		for seed := range *churnSeeds {
			seeds = append(seeds, seed)
		}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			withFounded(t, 3, func(c *testCluster) { c.churn(seed) })
		})
	}
}

func (c *testCluster) churn(seed uint64) {
	r := env.Seeded(seed, 0)
	wiped := false // a second disk could cost some shard its majority
	for range 60 {
		n := c.nodes[r.IntN(len(c.nodes))]
		switch dice := r.IntN(12); {
		case n.life == nil:
			n.start()
		case dice < 3 && len(c.nodes) < 10:
			c.add(fmt.Sprint("n", len(c.nodes)+1))
		case dice < 5:
			n.kill()
			n.start()
		case dice < 6 && len(c.running()) == len(c.nodes):
			n.kill()
			time.Sleep(time.Duration(r.IntN(2)) * (testGrace + 2*time.Second))
		case dice < 7:
			others := slices.DeleteFunc(mapped(c.nodes, func(n *testNode) string { return n.ip }), func(ip string) bool { return ip == n.ip })
			c.net.CutOneWay([]string{n.ip}, others[r.IntN(len(others)):])
		case dice < 9:
			c.net.Heal()
		case dice < 11:
			action := []api.NodeAction{api.Drain, api.Resume}[r.IntN(2)]
			_ = n.ChangeNode(c.Context(), api.NodeChange{Name: c.nodes[r.IntN(len(c.nodes))].name, Action: action}) // it may well be refused
		case !wiped && n.Status().Shards.UnderReplicated == 0:
			wiped = true
			n.wipe()
		}
		time.Sleep(time.Duration(r.IntN(1500)) * time.Millisecond)
	}

	c.net.Heal()
	for _, n := range c.nodes {
		if n.life == nil {
			n.start()
		}
	}
	c.Logf("whole %v after the heal", c.awaitWhole(2*time.Minute))
	c.mark()
	c.awaitWhole(5 * time.Second)
}
