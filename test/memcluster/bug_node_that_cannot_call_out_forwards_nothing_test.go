package memcluster_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A load balancer goes by /readyz, so the node must either forward a send or say that it is not ready.
func TestBugNodeThatCannotCallOutForwardsNothing(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var blocked atomic.Bool
		walled := c.Add()
		walled.Tune = func(e *env.Env) { e.Net = firewalled{e.Net, func(string) bool { return blocked.Load() }} }
		c.Found(3)
		time.Sleep(10 * time.Second)
		blocked.Store(true)
		c.Net.Reset(walled.IP)
		time.Sleep(30 * time.Second)

		missedGrowthPay(t, c, c.Nodes[1], "elsewhere")
		ready, _ := walled.Get("/readyz")
		if status, body := missedGrowthAsk(c, walled, "POST", "/v1/actors/shipment/1/payment", "here"); ready == http.StatusOK && status != http.StatusOK {
			t.Errorf("the node is ready, and answers a send with %d %s", status, body)
		}
	})
}
