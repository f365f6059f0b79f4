package router_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// Three nodes cannot reach each other, so the shards that they share elect no host. Gossip sees
// nothing wrong. That is how it looks to the rest when those nodes are too busy to elect one.
func TestSearchesCostTheReplicasNextToNothingHoweverManyShardsHaveNoHost(t *testing.T) {
	withParting(t, 256, func(t *testing.T, c *parting) {
		gateways, replicas := c.Nodes[:2], c.Nodes[2:]
		c.part(gateways, replicas)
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

		c.heal()
		time.Sleep(3 * time.Second)
		if left := total(gateways, "keelhaul_router_searches"); left > 0 {
			t.Errorf("%d searches have not ended", left)
		}
	})
}
