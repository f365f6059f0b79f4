package memcluster_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The two ends of a cut link reboot, one after the other. Each could hear the other by way of n3.
func TestBugRebootBehindACutLinkWaits(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		cutLink(c, c.Nodes[0], c.Nodes[1])
		defer c.Net.Heal()
		time.Sleep(10 * time.Second)
		missedGrowthPay(t, c, c.Nodes[2], "before")

		for _, n := range c.Nodes[:2] {
			n.PowerOff()
			n.Start()
			time.Sleep(30 * time.Second)
		}
		for k := range 10 {
			if status, body := missedGrowthAsk(c, c.Nodes[2], "POST", fmt.Sprint("/v1/actors/shipment/", k, "/payment"), "after"); status != http.StatusOK {
				t.Fatalf("all nodes are up, and 30 s after the last reboot a send gets %d %s", status, body)
			}
		}
	})
}
