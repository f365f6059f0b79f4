package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Every replica must get its entries. But of three nodes n3 alone joins the other two, and to
// stop it would stop all. The status does not guess when that is so: its count of under-replicated shards must not reach zero.
func TestBugCutLinkStarvesAReplica(t *testing.T) {
	for nodes, spare := range map[int]bool{3: false, 4: true} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(nodes)
				cutLink(c, c.Nodes[0], c.Nodes[1])
				defer c.Net.Heal()
				time.Sleep(5 * time.Second)
				chargeFees(t, c, c.Nodes[2], 20)
				time.Sleep(time.Minute)
				view := clusterAsSeenBy(c, c.Nodes[2])
				if view.Shards.UnderReplicated != 1 {
					t.Errorf("a minute after one link was cut, %d of %d shards lack a replica", view.Shards.UnderReplicated, view.Shards.Total)
				}
				for _, n := range view.Nodes {
					if n.Behind {
						t.Errorf("%s is behind", n.Name)
					}
				}
				if _, body := c.Nodes[2].Get("/v1/cluster/vitals"); !strings.Contains(body, "n1 cannot dial n2") {
					t.Errorf("the doctor does not name the link: %s", body)
				}

				// A rolling update goes by this probe, and must not come to n3.
				c.Nodes[0].Kill()
				c.Nodes[0].Start()
				time.Sleep(15 * time.Second)
				if status, why := c.Nodes[0].Get("/readyz?caught_up=true"); (status == http.StatusOK) != spare {
					t.Errorf("after a restart, n1 says %d %s", status, why)
				}

				c.Net.Heal()
				time.Sleep(15 * time.Second)
				if short := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; short != 0 {
					t.Errorf("after the heal, %d shards count as under-replicated", short)
				}
			})
		})
	}
}

// n1 leads the directory.
func TestBugEmptyDiskBehindACutIsNeverAdmitted(t *testing.T) {
	for _, name := range []string{"empty disk", "new node"} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3)
				n := c.Nodes[2]
				if name == "new node" {
					n = c.Add()
				} else {
					n.Kill()
					n.FS = vfs.NewCrashableMem()
				}
				cutLink(c, c.Nodes[0], n)
				defer c.Net.Heal()
				time.Sleep(5 * time.Second)
				n.Start()
				time.Sleep(15 * time.Second)
				wantProbe(t, n, "/readyz", http.StatusOK)
			})
		})
	}
}

// Such is one that advertises a loopback address, beside a member on its machine.
func TestNewcomerThatOneNodeAloneReachesIsNotAdmitted(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		n := c.Add()
		c.Net.Cut([]string{n.IP}, []string{c.Nodes[0].IP, c.Nodes[2].IP})
		defer c.Net.Heal()
		n.Start()
		time.Sleep(30 * time.Second)
		if status, why := n.Get("/readyz"); status == http.StatusOK || !strings.Contains(why, "--advertise") {
			t.Errorf("it says %d %s", status, why)
		}
	})
}

// Handshakes that are slow for the distance alone are no reason to bear with a link that drops large packets.
func TestBugFarNodesNeverGoRound(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var broken atomic.Bool
		for _, peer := range []string{"10.0.0.2", "10.0.0.1"} {
			c.Add().Tune = func(e *env.Env) { e.Net = narrowPair{e.Net, peer, &broken} }
		}
		c.Found(3, `"shards": 6`)
		c.Net.SetConditions(memnet.Conditions{Delay: 140 * time.Millisecond})
		time.Sleep(20 * time.Second)
		broken.Store(true)
		defer broken.Store(false)
		for i := range 30 {
			oldDisksCall(c, c.Nodes[2], fmt.Sprintf("/v1/actors/shipment/s%d/payment", i), fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", 2000)))
			time.Sleep(time.Second)
		}
		for _, n := range clusterAsSeenBy(c, c.Nodes[2]).Nodes {
			if n.Behind {
				t.Errorf("%s is behind, although n3 could pass its entries on", n.Name)
			}
		}
	})
}

// One node can make no new connection to another, so its heartbeats arrive and its snapshots do not.
func TestBugHalfOpenLinkStopsARepair(t *testing.T) {
	for _, story := range []struct {
		name, replicas string
		caller, called int
	}{
		{"another voter feeds the newcomer", `"replicas": 3`, 1, 2},
		{"there is no other voter", `"replicas": 1`, 4, 0},
	} {
		t.Run(story.name, func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				var blocked atomic.Bool
				for range 5 {
					c.Add()
				}
				far, leaver := c.Nodes[story.called], c.Nodes[4]
				c.Nodes[story.caller].Tune = func(e *env.Env) {
					e.Net = firewalled{e.Net, func(addr string) bool { return blocked.Load() && strings.HasPrefix(addr, far.IP+":") }}
				}
				c.Found(5, `"shards": 32`, story.replicas)
				blocked.Store(true)
				time.Sleep(10 * time.Second)

				orderDrain(t, c, c.Nodes[0], leaver)
				time.Sleep(time.Minute)
				if left := shardsOn(c, c.Nodes[0], leaver); len(left) > 0 {
					t.Errorf("shards are still on %v", left)
				}
			})
		})
	}
}

// One link is cut, while gossip shows both of its ends alive. Restarts, drains and repairs must end all the same.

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

// The two ends of a cut link reboot, one after the other. Each could hear the other by way of n3.
func TestBugRebootBehindACutLinkWaits(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		cutLink(c, c.Nodes[0], c.Nodes[1])
		defer c.Net.Heal()
		time.Sleep(10 * time.Second)
		missedGrowthPay(t, c, c.Nodes[2], "before")

		for _, n := range c.Nodes[:2] {
			n.PowerOff()
			n.Start()
			time.Sleep(30 * time.Second)
		}
		for k := range 10 {
			if status, body := missedGrowthAsk(c, c.Nodes[2], "POST", fmt.Sprint("/v1/actors/shipment/", k, "/payment"), "after"); status != http.StatusOK {
				t.Fatalf("all nodes are up, and 30 s after the last reboot a send gets %d %s", status, body)
			}
		}
	})
}
