package router_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/membership"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Three nodes cannot reach each other, so the shards that they share elect no host. Gossip sees
// nothing wrong. That is how it looks to the rest when those nodes are too busy to elect one.
func TestSearchesCostTheReplicasNextToNothingHoweverManyShardsHaveNoHost(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var lying atomic.Bool
		for range 5 {
			var last []membership.Member
			n := c.Add()
			n.Config.ClusterVersion = journal.PathsVersion - 1 // or the replicas would reach each other through the gateway
			n.Config.Lie = func(truth []membership.Member) []membership.Member {
				if !lying.Load() {
					last = slices.Clone(truth)
				}
				return slices.Clone(last)
			}
		}
		c.Found(5, `"shards": 256`)
		lying.Store(true)
		gateways, replicas := c.Nodes[:2], c.Nodes[2:]
		for i, n := range replicas {
			c.Net.Cut([]string{n.IP}, []string{replicas[(i+1)%3].IP})
		}
		time.Sleep(5 * time.Second)

		var reads sync.WaitGroup
		for i := range 1000 {
			reads.Go(func() { gateways[i%2].Get(fmt.Sprint("/v1/actors/account/k", i/2)) })
		}
		time.Sleep(time.Second)
		before := total(gateways, "keelhaul_router_probes_total")
		time.Sleep(4 * time.Second)
		searches, probes := total(gateways, "keelhaul_router_searches"), total(gateways, "keelhaul_router_probes_total")-before
		if searches < 20 || probes > len(gateways)*len(c.Nodes)*3 {
			t.Errorf("%d searches made %d probes in 4 s", searches, probes)
		}
		reads.Wait()

		c.Net.Heal()
		time.Sleep(3 * time.Second)
		if left := total(gateways, "keelhaul_router_searches"); left > 0 {
			t.Errorf("%d searches have not ended", left)
		}
	})
}
