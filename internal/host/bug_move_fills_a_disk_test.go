package host_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node dies for good, and the only one that could take its replica has no room for it.
func TestBugMoveFillsADisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.RepairAfter = 10 * time.Second
		}
		c.Found(3, `"shards": 1`)
		store := func(key int) {
			t.Helper()
			response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("crate %d got %d", key, response.StatusCode)
			}
		}
		for key := range 40 {
			store(key)
			time.Sleep(50 * time.Millisecond)
		}
		spare := c.Add()
		spare.Config.RepairAfter = 10 * time.Second
		disk := limitDisk(spare, 32<<20)
		disk.foreign.Store(20 << 20)
		spare.Start()
		time.Sleep(10 * time.Second)
		c.Nodes[2].Kill()
		for range 60 {
			time.Sleep(time.Second)
			if status, why := spare.Get("/readyz"); status != http.StatusOK || disk.free.Load() == 0 {
				t.Fatalf("the spare node has %d bytes free, and says %d %s", disk.free.Load(), status, why)
			}
		}
		store(40)
		if replicasOf(c, c.Nodes[2]) == 0 {
			t.Fatal("the replica has found room")
		}

		disk.size.Store(100 << 30)
		time.Sleep(time.Minute)
		if copied := gauge(spare, "keelhaul_disk_used_bytes"); copied < 8<<20 {
			t.Errorf("with room, the spare node has got %v bytes", copied)
		}
	})
}

// replicasOf is how many replicas the table gives a node, dead or alive.
func replicasOf(c *memcluster.Cluster, n *memcluster.Node) int {
	var vitals api.Vitals
	_, body := c.Nodes[0].Get("/v1/cluster/vitals")
	c.Must(json.Unmarshal([]byte(body), &vitals))
	for _, node := range vitals.Cluster.Nodes {
		if node.Name == n.Config.Name {
			return node.Replicas
		}
	}
	return 0
}
