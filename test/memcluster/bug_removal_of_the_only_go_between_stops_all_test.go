package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugRemovalOfTheOnlyGoBetweenStopsAll(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		ask := func(action string) int {
			return oldDisksCall(c, c.Nodes[4], "/v1/cluster/nodes", `{"name": "n5", "action": "`+action+`"}`)
		}
		c.Found(5, `"shards": 5`)
		ask("drain")
		time.Sleep(10 * time.Second)
		c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP}, []string{c.Nodes[2].IP, c.Nodes[3].IP})
		time.Sleep(30 * time.Second)
		if status := ask("remove"); status != http.StatusConflict {
			t.Errorf("the removal of the only go-between gets %d", status)
		}
		c.Net.Heal()
		time.Sleep(15 * time.Second)
		if status := ask("remove"); status != http.StatusOK {
			t.Errorf("after the heal the removal gets %d", status)
		}
	})
}
