package memcluster_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Old folders are put back on two nodes while the third is down, and are vouched for. The third then starts on its own.
// Nothing that it has of what was given up may count: no entry, no mark of a later boot, and no later table.
func TestBugNewerDiskForksAVouchedMajorityOnWholeNodes(t *testing.T) {
	for name, givenUp := range map[string]func(*memcluster.Cluster){
		"only payments": func(*memcluster.Cluster) {},
		"reboots": func(c *memcluster.Cluster) {
			for range 2 {
				for _, n := range c.Nodes {
					n.PowerOff()
					n.Start()
					time.Sleep(10 * time.Second)
				}
			}
		},
		"a fourth node": func(c *memcluster.Cluster) {
			c.Add().Start()
			time.Sleep(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				const shipments = 8
				pay := func(ids ...string) {
					for i := range shipments {
						for _, id := range ids {
							twinsPay(t, c, c.Nodes[0], i, id)
						}
					}
				}
				c.Found(3, `"shards": 2`)
				older, newer := c.Nodes[:2], c.Nodes[2]
				pay("before")
				copies := copyDisks(c)
				givenUp(c)
				pay("given-up")
				time.Sleep(time.Second)
				for _, n := range c.Nodes {
					n.Kill()
				}

				for i, n := range older {
					n.FS = copies[i]
					n.Start()
				}
				time.Sleep(5 * time.Second)
				for _, n := range older {
					oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
				}
				pay("since-1", "since-2", "since-3")

				newer.Start()
				for second := range 20 {
					time.Sleep(time.Second)
					for i := range shipments {
						if paid, ok := twinsPaid(c, older[0], i); paid != 4 || !ok {
							t.Fatalf("after %d s a read shows %d of 4 cents (answered: %v)", second, paid, ok)
						}
					}
				}
				for _, n := range c.Nodes[3:] { // it was never admitted, as things now stand
					n.Start()
					time.Sleep(30 * time.Second)
				}
				for _, n := range c.Nodes {
					var view api.Cluster
					status, body := n.Get("/v1/cluster")
					if status != http.StatusOK || json.Unmarshal([]byte(body), &view) != nil || len(view.Nodes) != len(c.Nodes) || view.Shards.UnderReplicated > 0 {
						t.Errorf("%s does not see every node rebuilt: %s", n.Config.Name, body)
					}
				}
			})
		})
	}
}
