package memcluster_test

// One link is cut, while gossip shows both of its ends alive. Restarts, drains and repairs must end all the same.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

var freightTypes = []actor.Definition{freight.Shipments, freight.Accounts}

func cutLink(c *memcluster.Cluster, a, b *memcluster.Node) { c.Net.Cut([]string{a.IP}, []string{b.IP}) }

func TestBugRestartBehindOneCutLinkWaits(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(nodes)
				cutLink(c, c.Nodes[0], c.Nodes[1])
				defer c.Net.Heal()
				time.Sleep(10 * time.Second)
				for _, n := range c.Nodes[:2] {
					n.Kill()
					n.Start()
					time.Sleep(15 * time.Second)
					if _, body := n.Get("/readyz"); strings.Contains(body, "old copy") {
						t.Fatalf("15 s after its restart: %s", body)
					}
					missedGrowthPay(t, c, n, n.Config.Name)
				}
			})
		})
	}
}

// shardsOn lists the replicas of each shard that the table has on a node.
func shardsOn(c *memcluster.Cluster, asked, n *memcluster.Node) (sets [][]string) {
	var routes struct{ Shards []struct{ Replicas []string } }
	_, body := asked.Get("/v1/cluster/routes")
	c.Must(json.Unmarshal([]byte(body), &routes))
	for _, s := range routes.Shards {
		if slices.Contains(s.Replicas, n.Config.Name) {
			sets = append(sets, s.Replicas)
		}
	}
	return sets
}

// n1 leads the directory, so the first cut also keeps reports from it.
func TestBugOneCutLinkStopsDrainAndRepair(t *testing.T) {
	for _, link := range [][2]int{{0, 1}, {1, 2}} {
		for _, how := range []string{"drain", "repair"} {
			t.Run(fmt.Sprint(how, link), func(t *testing.T) {
				memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
					for range 6 {
						c.Add().Config.RepairAfter = 5 * time.Second
					}
					c.Found(6, `"shards": 48`)
					a, b, leaver := c.Nodes[link[0]], c.Nodes[link[1]], c.Nodes[5]
					cutLink(c, a, b)
					defer c.Net.Heal()
					time.Sleep(10 * time.Second)

					if how == "repair" {
						leaver.Kill()
					} else {
						orderDrain(t, c, b, leaver)
					}
					time.Sleep(2 * time.Minute)
					for _, set := range shardsOn(c, c.Nodes[3], leaver) {
						if quorate := how == "drain" || !slices.Contains(set, a.Config.Name) || !slices.Contains(set, b.Config.Name); quorate {
							t.Errorf("a shard is still on %v", set)
						}
					}
				})
			})
		}
	}
}

func orderDrain(t *testing.T, c *memcluster.Cluster, via, n *memcluster.Node) {
	t.Helper()
	response, err := c.HTTP.Post(via.URL+"/v1/cluster/nodes", "application/json", strings.NewReader(fmt.Sprintf(`{"name": %q, "action": "drain"}`, n.Config.Name)))
	c.Must(err)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Fatalf("the drain was refused: %s", response.Status)
	}
}

// With one replica there is no other voter to hand over to.
func TestMoveThatNoVoterCanFeedGoesElsewhere(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(6, `"shards": 48`, `"replicas": 1`)
		leaver := c.Nodes[5]
		cutLink(c, c.Nodes[4], leaver)
		defer c.Net.Heal()
		time.Sleep(10 * time.Second)
		orderDrain(t, c, c.Nodes[0], leaver)
		time.Sleep(time.Minute)
		if left := shardsOn(c, c.Nodes[0], leaver); len(left) > 0 {
			t.Errorf("shards are still on %v", left)
		}
	})
}

// hostOf is who applies a payment to a shipment.
func hostOf(c *memcluster.Cluster, via *memcluster.Node, key string) string {
	r, _ := http.NewRequest("POST", via.URL+"/v1/actors/shipment/"+key+"/payment", strings.NewReader(`{"cents": 1}`))
	r.Header.Set("Idempotency-Key", "p")
	response, err := c.HTTP.Do(r)
	c.Must(err)
	response.Body.Close()
	return response.Header.Get(api.HeaderHost)
}
