package memcluster_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Handshakes that are slow for the distance alone are no reason to bear with a link that drops large packets.
func TestBugFarNodesNeverGoRound(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var broken atomic.Bool
		for _, peer := range []string{"10.0.0.2", "10.0.0.1"} {
			c.Add().Tune = func(e *env.Env) { e.Net = narrowPair{e.Net, peer, &broken} }
		}
		c.Found(3, `"shards": 6`)
		c.Net.SetConditions(memnet.Conditions{Delay: 140 * time.Millisecond})
		time.Sleep(20 * time.Second)
		broken.Store(true)
		defer broken.Store(false)
		for i := range 30 {
			oldDisksCall(c, c.Nodes[2], fmt.Sprintf("/v1/actors/shipment/s%d/payment", i), fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", 2000)))
			time.Sleep(time.Second)
		}
		for _, n := range clusterAsSeenBy(c, c.Nodes[2]).Nodes {
			if n.Behind {
				t.Errorf("%s is behind, although n3 could pass its entries on", n.Name)
			}
		}
	})
}
