package resize_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A peer that was admitted while a node was down has no record of it, and gets none until the node is trusted.
// A node that slept through the cluster's growth must come back all the same, and its shards with it.
func TestBugNodeThatSleptThroughGrowth(t *testing.T) {
	types := []actor.Definition{freight.Shipments, freight.Accounts}
	t.Run("one of three is down, and two join", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) { sleepThroughGrowth(t, c, 3, 1, 2) })
	})
	t.Run("two of five are down, and four join", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) { sleepThroughGrowth(t, c, 5, 2, 4) })
	})
}

func sleepThroughGrowth(t *testing.T, c *memcluster.Cluster, founders, down, joining int) {
	c.Found(founders)
	sleepers := c.Nodes[founders-down : founders]
	for _, n := range sleepers {
		n.Kill()
	}
	time.Sleep(5 * time.Second)
	for range joining {
		c.Add().Start()
	}
	time.Sleep(25 * time.Second)
	for _, n := range sleepers {
		n.Start()
	}
	time.Sleep(3 * time.Minute)

	for _, n := range sleepers {
		if status, body := n.Get("/readyz"); status != http.StatusOK {
			t.Errorf("3 minutes after its restart, with every node running, %s says %s", n.Config.Name, strings.TrimSpace(body))
		}
	}
	waiting := 0
	for i := range 100 {
		if status, _ := c.Nodes[0].Get(fmt.Sprint("/v1/actors/shipment/", i)); status >= http.StatusInternalServerError {
			waiting++
		}
	}
	if waiting > 0 {
		t.Errorf("%d of 100 actors are unavailable", waiting)
	}
}
