package memcluster_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func clusterAsSeenBy(c *memcluster.Cluster, n *memcluster.Node) (view api.Cluster) {
	_, body := n.Get("/v1/cluster")
	c.Must(json.Unmarshal([]byte(body), &view))
	return view
}

// foundLopsided puts three of five nodes on one of three machines.
func foundLopsided(c *memcluster.Cluster) {
	for _, at := range []int{1, 2, 3, 3, 3} {
		c.Add().Config.Machine = fmt.Sprint("m", at)
	}
	c.Found(5)
}

func TestStatusNamesAMachineWithMostOfTheNodes(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		foundLopsided(c)
		if view := clusterAsSeenBy(c, c.Nodes[0]); view.IndispensableMachine != "m3" || view.Shards.UnderReplicated > 0 {
			t.Errorf("the status names %q, and counts %+v", view.IndispensableMachine, view.Shards)
		}
		for _, machine := range []string{"m1", "m2"} {
			n := c.Add()
			n.Config.Machine = machine
			n.Start()
		}
		time.Sleep(time.Minute)
		if view := clusterAsSeenBy(c, c.Nodes[0]); view.IndispensableMachine != "" || view.Shards.UnderReplicated > 0 {
			t.Errorf("with three nodes of seven there, the status names %q, and counts %+v", view.IndispensableMachine, view.Shards)
		}
	})
}
