package node_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// The hosts on the smaller side answer while they may. But a gateway there reads its sockets
// later and later, as on starved processors, and so has answers in hand long after the cut.
func TestStarvedGatewayInAMinorityPassesOnNoLateAnswer(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(7, `"shards": 64`)
		var ips []string
		for _, n := range c.Nodes {
			ips = append(ips, n.IP)
		}
		gateway, cut := c.Nodes[6], time.Now()
		c.Net.Cut(ips[:4], ips[4:])

		var mu sync.Mutex
		var last time.Duration
		var reads sync.WaitGroup
		for i := range 1000 {
			c.Net.Degrade(ips[4:6], ips[6:], memnet.Conditions{Delay: time.Since(cut) * 3 / 5})
			reads.Go(func() {
				if status, _ := gateway.Get(fmt.Sprint("/v1/actors/account/k", i)); status == http.StatusOK {
					mu.Lock()
					defer mu.Unlock()
					last = max(last, time.Since(cut))
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		if reads.Wait(); last < 3*time.Second || last > 5*time.Second {
			t.Errorf("its last answer came %v after the cut", last)
		}
	})
}
