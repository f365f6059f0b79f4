package memcluster_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// missAdmission recovers the first of three nodes, which was down while the others admitted a fourth. Those three stay down.
func missAdmission(t *testing.T, c *memcluster.Cluster) (survivor, missed *memcluster.Node) {
	c.Found(3, `"shards": 1`)
	survivor = c.Nodes[0]
	twinsPay(t, c, survivor, 1, "before")
	time.Sleep(time.Second)
	survivor.Kill()
	missed = c.Add()
	missed.Config.Join = append(missed.Config.Join, c.Nodes[1].Config.Listen)
	missed.Start()
	time.Sleep(15 * time.Second)
	for _, n := range c.Nodes[1:] {
		n.Kill()
	}
	survivor.Start()
	time.Sleep(10 * time.Second)
	oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
	time.Sleep(5 * time.Second)
	recoverSide(t, c, survivor)
	twinsPay(t, c, survivor, 1, "after")
	return survivor, missed
}

func TestNodeWhoseAdmissionTheSurvivorMissedKeepsItsDisk(t *testing.T) {
	for name, first := range map[string]int{"alone": 3, "after those that were given up": 1} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				_, missed := missAdmission(t, c)
				for _, n := range c.Nodes[first:] {
					n.Start()
					time.Sleep(4 * time.Second)
				}
				time.Sleep(16 * time.Second)
				wantGivenUp(t, c, missed)
				missed.Kill()
				missed.FS = vfs.NewCrashableMem()
				missed.Start()
				time.Sleep(20 * time.Second)
				if paid, ok := twinsPaid(c, missed, 1); !ok || paid != 2 {
					t.Errorf("it reads %d of 2 cents (answered: %v)", paid, ok)
				}
			})
		})
	}
}

// They boot together, and meet the survivor. After a power cut they boot before it.
func TestBugGivenUpNodesServeAfterMeetingTheRecovery(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		missAdmission(t, c)
		for range 2 {
			for _, n := range c.Nodes[1:] {
				n.Start()
			}
			time.Sleep(10 * time.Second)
			if paid, ok := twinsPaid(c, c.Nodes[1], 1); ok && paid != 2 {
				t.Errorf("a node that was given up reads %d of 2 cents", paid)
			}
			for _, n := range c.Nodes {
				n.Kill()
			}
		}
	})
}

// A process that has set an old copy aside runs on under b's name, at another address, and is refused because b is back.
// It says nothing about b's vote, so a node that loses its disk must be admitted as usual.
func TestBugNamesakeBlocksAdmission(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		old, current := w.age(w.b)
		w.a.Kill() // so that the stray's empty disk is refused
		time.Sleep(10 * time.Second)
		stray := w.Add()
		w.Nodes = w.Nodes[:4]
		defer stray.Kill()
		stray.Config.Name = w.b.Config.Name
		w.startOn(stray, old[0])
		time.Sleep(45 * time.Second)
		oldDisksSays(w.t, stray, "has set its disk aside")
		w.startOn(w.b, current[0])
		time.Sleep(10 * time.Second)
		w.a.Start()
		w.mends()
		oldDisksSays(w.t, stray, "is running at")

		w.startOn(w.a, vfs.NewCrashableMem())
		w.mends()
	})
}

// Two nodes restart at once without their volumes, and gossip still takes both former disks for willing.
// Neither may be retired on the strength of the other.
func TestDiskIsNotRetiredBesideAnEmptyOne(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		before := w.status(w.other).Nodes
		_, current := w.age(w.a, w.b)
		w.a.Mapped.PowerOff()
		w.b.Mapped.PowerOff()
		w.startOn(w.a, vfs.NewCrashableMem())
		w.startOn(w.b, vfs.NewCrashableMem())
		time.Sleep(20 * time.Second)
		w.startOn(w.a, current[0])
		w.startOn(w.b, current[1])
		w.mends()
		for i, n := range w.status(w.other).Nodes {
			if n.ID != before[i].ID {
				w.t.Errorf("the true disk of %s was retired", n.Name)
			}
		}
	})
}

// The directory's leader cannot call a node that the others see. That may delay an admission, and no more.
func TestDiskIsReplacedBesideAPartialCut(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(9, `"shards": 9`)
		w, leader := &trueDisks{Cluster: c, t: t}, c.Nodes[0]
		var routes api.Routes
		_, body := leader.Get("/v1/cluster/routes")
		c.Must(json.Unmarshal([]byte(body), &routes))
		share := func(nodes ...*memcluster.Node) bool {
			return slices.ContainsFunc(routes.Shards, func(s api.Route) bool {
				return !slices.ContainsFunc(nodes, func(n *memcluster.Node) bool { return !slices.Contains(s.Replicas, n.Config.Name) })
			})
		}
		for _, wiped := range c.Nodes[2:] {
			for _, fellow := range c.Nodes[2:] {
				if wiped != fellow && share(wiped, fellow) && !share(leader, wiped, fellow) {
					c.Net.Cut([]string{leader.IP}, []string{fellow.IP})
					time.Sleep(10 * time.Second)
					w.startOn(wiped, vfs.NewCrashableMem())
					time.Sleep(30 * time.Second)
					oldDisksSays(t, wiped, "")
					return
				}
			}
		}
		t.Fatalf("the story failed: the routes are %s", body)
	})
}

// The two come back with their volumes, and soon restart without them again. That is two short silences, and not one long one.
func TestDiskIsNotRetiredBesideOneThatIsEmptyAgain(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		before := w.status(w.other).Nodes
		for range 3 {
			_, current := w.age(w.a, w.b)
			w.startOn(w.a, vfs.NewCrashableMem())
			w.startOn(w.b, vfs.NewCrashableMem())
			time.Sleep(4 * time.Second)
			w.startOn(w.a, current[0])
			w.startOn(w.b, current[1])
			time.Sleep(10 * time.Second)
		}
		for i, n := range w.status(w.other).Nodes {
			if n.ID != before[i].ID {
				w.t.Fatalf("the true disk of %s was retired", n.Name)
			}
		}
		w.mends()
	})
}

// One of three nodes is down, and two nodes are added, as the runbook advises for shards that stay
// under-replicated. The first comes back with its own, current disk. The new nodes can have no record
// of it, so it must not wait for one.
func TestBugNodeThatMissedGrowthWaitsForEver(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		n3 := c.Nodes[2]
		missedGrowthPay(t, c, n3, "before")
		n3.Kill()
		c.Add().Start()
		c.Add().Start()
		time.Sleep(5 * time.Minute)

		n3.Start()
		time.Sleep(10 * time.Minute)
		for _, n := range c.Nodes {
			if status, body := n.Get("/readyz"); status != http.StatusOK {
				t.Errorf("ten minutes after all five nodes were up, %s says %d %s", n.Config.Name, status, body)
			}
		}
	})
}

// missedGrowthAsk makes one request of a node. It gives status 0 if there is no answer.
func missedGrowthAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
	var payload io.Reader
	if id != "" {
		payload = strings.NewReader(`{"cents": 1}`)
	}
	request, _ := http.NewRequest(method, n.URL+path, payload)
	request.Header.Set(api.HeaderTimeout, "1000")
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, body
}

// missedGrowthPay pays one cent, and insists on an acknowledgement.
func missedGrowthPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := missedGrowthAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// All power is lost when a newcomer has been admitted and has not yet saved its identity. It comes back
// as another, with no record of anybody. The others must not wait for the one that never reached a disk.
func TestBugPowerCutWhileANodeJoins(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		newcomer := c.Add()
		newcomer.Start()
		for began := time.Now(); ; {
			time.Sleep(5 * time.Millisecond)
			if status, metrics := newcomer.Get("/metrics"); status == http.StatusOK && !strings.Contains(metrics, "keelhaul_replication_replicas 0") {
				break // it is a learner now
			} else if time.Since(began) > 10*time.Second {
				t.Fatal("the story failed: the newcomer got no replica")
			}
		}
		for _, n := range c.Nodes {
			n.PowerOff()
		}
		newcomer.FS = vfs.NewCrashableMem() // as if its first sync had been slow
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(15 * time.Second)
		for _, n := range c.Nodes {
			oldDisksSays(t, n, "")
		}
	})
}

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

// A cluster of one admits a second node, which dies before it has saved its identity, and comes back as another.
func TestBugSecondNodeDiesAsItJoins(t *testing.T) { secondNodeDies(t, func(*memcluster.Node) {}) }

func secondNodeDies(t *testing.T, meanwhile func(first *memcluster.Node)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		first, second := c.Nodes[0], c.Add()
		droppedVoterPay(t, c, first, 1, "before")
		c.Net.Degrade([]string{first.IP}, []string{second.IP}, memnet.Conditions{Delay: 50 * time.Millisecond})
		second.Start()
		for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
			if status, body := first.Get("/v1/cluster/routes"); status == http.StatusOK && strings.Contains(body, second.URL) {
				break // it has a seat, and has not heard so
			} else if time.Since(began) > 10*time.Second {
				t.Fatal("the story failed: the second node got no seat")
			}
		}
		second.Kill()
		meanwhile(first)
		c.Net.Heal()
		second.Start()
		time.Sleep(time.Minute)
		if _, ok := droppedVoterPaid(c, first, 1); ok {
			return
		}
		_, why := first.Get("/readyz")

		plan, err := droppedVoterRecover(c, first)
		c.Must(err)
		time.Sleep(15 * time.Second)
		if paid, ok := droppedVoterPaid(c, second, 1); !ok || paid != 1 || len(plan.Shards) > 0 {
			t.Fatalf("the recovery %+v has left %d cents, which can be read: %v", plan, paid, ok)
		}
		t.Errorf("with both nodes up, the cluster did not work until it was recovered: %s", why)
	})
}
