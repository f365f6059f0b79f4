//go:build openbugs

package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Every shard keeps its majority, but two nodes of five are a minority, and must refuse.
func TestBugMachineWithMostNodesStopsCluster(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		foundLopsided(c)
		for _, n := range c.Nodes[2:] {
			n.PowerOff()
		}
		time.Sleep(time.Minute)
		if status, body := c.Nodes[0].Get("/readyz"); status != http.StatusOK {
			t.Errorf("a minute after one machine of three was lost, the others say: %s", body)
		}
	})
}
