package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// While one of three zones is away, repair puts two replicas of every shard in another.
// Once it is back, no shard may count as whole until it could do without any one zone again.
func TestBugHealthyWithMajorityInOneZone(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		zoneOf := map[string]string{}
		for i := range 6 { // three zones, of two nodes each
			n := c.Add()
			n.Config.Zone = fmt.Sprint("z", i%3)
			n.Config.RepairAfter = 6 * time.Second // a minute, for a whole zone
			zoneOf[n.Config.Name] = n.Config.Zone
		}
		c.Found(6, `"shards": 128`)
		time.Sleep(10 * time.Second)
		get := func(path string, answer any) {
			status, body := c.Nodes[0].Get(path)
			if status != http.StatusOK {
				t.Fatal(status, body)
			}
			c.Must(json.Unmarshal([]byte(body), answer))
		}

		// Zone z2 is away for a minute and a half.
		z2 := []*memcluster.Node{c.Nodes[2], c.Nodes[5]}
		for _, n := range z2 {
			c.Must(n.Stop())
		}
		time.Sleep(90 * time.Second)
		for _, n := range z2 {
			n.Start()
		}

		// The operator waits for what the documents say.
		for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
			var cluster api.Cluster
			get("/v1/cluster", &cluster)
			unwell := slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return n.State != api.NodeAlive || n.Behind })
			if !unwell && cluster.Shards.UnderReplicated == 0 && cluster.Shards.Unavailable == 0 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("the cluster is not whole again: %+v", cluster.Shards)
			}
		}

		var routes api.Routes
		get("/v1/cluster/routes", &routes)
		exposed := 0
		for _, shard := range routes.Shards {
			on := map[string]int{}
			for _, name := range shard.Replicas {
				on[zoneOf[name]]++
			}
			if 2*max(on["z0"], on["z1"]) > len(shard.Replicas) {
				exposed++
			}
		}
		if exposed > 0 {
			t.Errorf("all nodes are alive and no shard is under-replicated, yet %d of %d shards have most of their replicas in one zone", exposed, len(routes.Shards))
		}
	})
}
