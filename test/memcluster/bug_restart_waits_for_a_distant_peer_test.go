package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// n1 reaches n3 and n4, which with it are a majority. n2 reaches only n5, so it is two nodes away.
func TestBugRestartWaitsForADistantPeer(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"replicas": 5`)
		n := c.Nodes
		c.Net.Cut([]string{n[0].IP}, []string{n[1].IP, n[4].IP})
		c.Net.Cut([]string{n[1].IP}, []string{n[2].IP, n[3].IP})
		defer c.Net.Heal()
		time.Sleep(10 * time.Second)
		missedGrowthPay(t, c, n[0], "before")

		for range 5 { // the wait ends if gossip happens to give n2 up
			n[0].Kill()
			n[0].Start()
			time.Sleep(15 * time.Second)
			if status, body := n[0].Get("/readyz"); status != http.StatusOK {
				t.Fatalf("15 s after its restart the node still waits: %s", body)
			}
		}
	})
}
