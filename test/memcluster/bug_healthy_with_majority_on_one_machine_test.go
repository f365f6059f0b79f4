//go:build openbugs

// While one of three machines is away for longer than --repair-after, repair puts two replicas of
// every shard on one of the other two. When the machine is back, the cluster at once counts no
// shard as under-replicated, and `status --check` passes, although the copying back has only begun.
// docs/cluster.md and the runbook make that the sign that the next one may be taken away. Doing
// so takes two replicas of three: the shards stop, and are lost if those disks are.
package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugHealthyWithMajorityOnOneMachine(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		machineOf := map[string]string{}
		for i := range 6 { // three machines, of two nodes each
			n := c.Add()
			n.Config.Machine = fmt.Sprint("m", i%3)
			machineOf[n.Config.Name] = n.Config.Machine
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

		// Machine m2 is rebooted, which takes a minute and a half.
		m2 := []*memcluster.Node{c.Nodes[2], c.Nodes[5]}
		for _, n := range m2 {
			c.Must(n.Stop())
		}
		time.Sleep(90 * time.Second)
		for _, n := range m2 {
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
				on[machineOf[name]]++
			}
			if 2*max(on["m0"], on["m1"]) > len(shard.Replicas) {
				exposed++
			}
		}
		if exposed > 0 {
			t.Errorf("all nodes are alive and no shard is under-replicated, yet %d of %d shards have most of their replicas on one machine", exposed, len(routes.Shards))
		}
	})
}
