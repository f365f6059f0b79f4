package memcluster_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// duringInit plays a story from the moment when the first node has the table, and no other has heard of it.
func duringInit(t *testing.T, nodes, replicas int, story func(*testing.T, *memcluster.Cluster)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		for range nodes {
			c.Add().Start()
		}
		time.Sleep(time.Second)
		first := c.Nodes[0]
		for _, n := range c.Nodes[1:] {
			c.Net.Degrade([]string{first.IP}, []string{n.IP}, memnet.Conditions{Delay: 50 * time.Millisecond})
		}
		go func() {
			body := fmt.Sprintf(`{"nodes": %d, "shards": %[1]d, "replicas": %d}`, nodes, replicas)
			request, _ := http.NewRequestWithContext(t.Context(), "POST", first.URL+"/v1/cluster/init", strings.NewReader(body))
			request.Header.Set("Content-Type", "application/json")
			if response, err := c.HTTP.Do(request); err == nil {
				response.Body.Close()
			}
		}()
		for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
			if status, body := first.Get("/v1/cluster/routes"); status == http.StatusOK && strings.Contains(body, c.Nodes[1].URL) {
				break
			} else if time.Since(began) > 10*time.Second {
				t.Fatal("the story failed: no cluster was founded")
			}
		}
		story(t, c)
	})
}

func TestBugRestartDuringInitNeedsForcedRecovery(t *testing.T) {
	for how, end := range map[string]func(*memcluster.Node){"killed": (*memcluster.Node).Kill, "rebooted": (*memcluster.Node).PowerOff} {
		for _, size := range []struct{ restart, of int }{{1, 2}, {1, 3}, {2, 3}, {3, 3}, {3, 5}} {
			t.Run(fmt.Sprint(size.restart, " of ", size.of, " ", how), func(t *testing.T) {
				duringInit(t, size.of, 3, func(t *testing.T, c *memcluster.Cluster) {
					restarting := c.Nodes[size.of-size.restart:]
					for _, n := range restarting {
						end(n)
					}
					c.Net.Heal()
					for _, n := range restarting {
						n.Start()
					}
					time.Sleep(30 * time.Second)
					for _, n := range c.Nodes {
						if status, why := n.Get("/readyz"); status != http.StatusOK {
							t.Fatalf("%s is not ready: %s", n.Config.Name, why)
						}
					}
					droppedVoterPay(t, c, restarting[0], 1, "after")
				})
			})
		}
	}
}

// The copy has the founder's identity, and none of what that has done since. With one replica, no other node has that either.
func TestFolderFromDuringInitIsAnOldCopy(t *testing.T) { folderFromDuringInit(t, false) }

func TestFolderFromDuringInitIsAnOldCopyAfterAJoin(t *testing.T) { folderFromDuringInit(t, true) }

func folderFromDuringInit(t *testing.T, joined bool) {
	for how, end := range map[string]func(*memcluster.Node){"killed": (*memcluster.Node).Kill, "rebooted": (*memcluster.Node).PowerOff} {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(replicas, " ", how), func(t *testing.T) {
				duringInit(t, 3, replicas, func(t *testing.T, c *memcluster.Cluster) {
					const accounts = 12
					first, n := c.Nodes[0], c.Nodes[2]
					old := n.CopyDisk()
					c.Net.Heal()
					time.Sleep(5 * time.Second)
					for i := range accounts {
						droppedVoterPay(t, c, first, i, "before")
					}
					if joined {
						joinLate(t, c)
					}
					end(n)
					n.FS = old
					n.Start()
					time.Sleep(time.Minute)
					for i := range accounts {
						if paid, ok := droppedVoterPaid(c, n, i); ok && paid != 1 || !ok && replicas == 3 {
							t.Errorf("account %d has %d cents, which can be read: %v", i, paid, ok)
						}
					}
				})
			})
		}
	}
}

func TestBugLateJoinerShutsOutRestartedFounders(t *testing.T) {
	for how, end := range map[string]func(*memcluster.Node){"killed": (*memcluster.Node).Kill, "rebooted": (*memcluster.Node).PowerOff} {
		t.Run(how, func(t *testing.T) {
			duringInit(t, 5, 3, func(t *testing.T, c *memcluster.Cluster) {
				restarting := c.Nodes[3:5]
				for _, n := range restarting {
					end(n)
				}
				c.Net.Heal()
				joinLate(t, c)
				for _, n := range restarting {
					n.Start()
				}
				time.Sleep(30 * time.Second)
				for _, n := range c.Nodes {
					if status, why := n.Get("/readyz"); status != http.StatusOK {
						t.Fatalf("%s is not ready: %s", n.Config.Name, why)
					}
				}
				for i := range 30 {
					droppedVoterPay(t, c, restarting[0], i, "after")
				}
			})
		})
	}
}

// joinLate changes the table by one more node.
func joinLate(t *testing.T, c *memcluster.Cluster) {
	n := c.Add()
	n.Start()
	time.Sleep(15 * time.Second)
	if _, routes := c.Nodes[0].Get("/v1/cluster"); !strings.Contains(routes, n.URL) {
		t.Fatalf("the story failed: the late node is not listed in %s", routes)
	}
}
