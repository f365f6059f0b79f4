package memcluster_test

import (
	"context"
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
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// oldDisksCall makes one request about a shipment or the cluster. It gives status 0 if there is no answer.
func oldDisksCall(c *memcluster.Cluster, n *memcluster.Node, path, body string) int {
	request, _ := http.NewRequest("POST", n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
		request.Header.Set("Idempotency-Key", time.Now().Format(time.RFC3339Nano))
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func oldDisksPay(c *memcluster.Cluster, n *memcluster.Node) bool {
	return oldDisksCall(c, n, "/v1/actors/shipment/1/payment", `{"cents": 1}`) == http.StatusOK
}

func oldDisksSays(t *testing.T, n *memcluster.Node, want string) {
	t.Helper()
	if status, why := n.Get("/readyz"); (status == http.StatusOK) != (want == "") || !strings.Contains(why, want) {
		t.Fatalf("%s says %d %s, want %q", n.Config.Name, status, why, want)
	}
}

// Every page proves that its disk is old. Only an operator may give up the turns that are gone.
func TestClusterWhoseDisksAllWentBackWaitsForAnOperator(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		var copies []vfs.FS
		for _, n := range c.Nodes {
			copies = append(copies, n.CopyDisk())
		}
		if !oldDisksPay(c, c.Nodes[0]) {
			t.Fatal("the story failed: no payment")
		}
		for i, n := range c.Nodes {
			n.Kill()
			n.FS = copies[i]
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(time.Minute)
		for _, n := range c.Nodes {
			oldDisksSays(t, n, "`keelhaul recover --old-folders`")
			if oldDisksPay(c, n) {
				t.Fatal("old disks acknowledged a turn")
			}
		}
		if status := oldDisksCall(c, c.Nodes[0], "/v1/cluster/vouch", "{}"); status != http.StatusConflict {
			t.Fatalf("a vouch for a disk that is known to be old gets %d", status)
		}
		refusesToRecover(t, c, c.Nodes[0], "--old-folders")
		goBack(t, c, c.Nodes[0])
		if !oldDisksPay(c, c.Nodes[0]) {
			t.Fatal("no answer after the operator's word")
		}
	})
}

// Half of the roster clears the disk of a node that has rebooted, but its shard has one more witness.
func TestRebootBesideAnAbsentReplicaSaysWhomItWaitsFor(t *testing.T) {
	for _, end := range []string{"it returns", "vouch"} {
		t.Run(end, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 1`)
				_, placement := c.Nodes[0].Get("/v1/actors/shipment/1/placement")
				var replicas []*memcluster.Node
				for _, n := range c.Nodes {
					if strings.Contains(placement, `"`+n.Config.Name+`"`) {
						replicas = append(replicas, n)
					}
				}
				absent, rebooted := replicas[0], replicas[1]
				absent.PowerOff()
				for _, stop := range []func(){rebooted.PowerOff, rebooted.Kill} { // a restart does not end the wait
					stop()
					rebooted.Start()
					time.Sleep(10 * time.Second)
					oldDisksSays(t, rebooted, "it waits for "+absent.Config.Name+"; start those nodes")
					if oldDisksPay(c, rebooted) {
						t.Fatal("a turn was committed with a replica that is unsure")
					}
				}

				if end == "vouch" {
					oldDisksCall(c, rebooted, "/v1/cluster/vouch", "{}")
				} else {
					absent.Start()
				}
				time.Sleep(5 * time.Second)
				absent.PowerOff()
				rebooted.Kill() // and once it has ended, a restart does not bring it back
				rebooted.Start()
				time.Sleep(10 * time.Second)
				oldDisksSays(t, rebooted, "")
				if !oldDisksPay(c, rebooted) {
					t.Fatal("the shard does not answer")
				}
			})
		})
	}
}

// A node stops beside its last peer, whose machine is then replaced. Later the node boots
// from a copy of that stop, and the replaced machine's process is started again, with the rest of the cluster down.
// The two are in exactly the state of a planned reboot with one node down, and must not serve their old history.
func TestBugReplacedPeerClearsOldCopy(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		away, node, last := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		paid := oldDisksPay(c, node)
		away.Kill()
		time.Sleep(10 * time.Second)
		c.Must(node.Stop())
		old := node.CopyDisk()
		last.Kill()

		successor := c.Add()
		successor.Config.Name = last.Config.Name
		for _, n := range []*memcluster.Node{away, node, successor} {
			n.Start()
		}
		time.Sleep(30 * time.Second)
		if !paid || !oldDisksPay(c, node) {
			t.Fatal("the story failed: no payment")
		}

		for _, n := range []*memcluster.Node{away, node, successor} {
			n.PowerOff()
		}
		node.FS = old
		last.Start()
		node.Start()
		time.Sleep(20 * time.Second)
		if _, state := node.Get("/v1/actors/shipment/1"); strings.Contains(state, `"paid_cents":1`) {
			t.Error("the old copy shows 1 cent, after 2 were acknowledged")
		}
	})
}

// trueDisks is a cluster of four, in which the directory keeps its majority without a and b, and some shards do not.
type trueDisks struct {
	*memcluster.Cluster
	t           *testing.T
	a, b, other *memcluster.Node
	rounds      int
}

const trueDisksActors = 40

func trueDisksStory(t *testing.T, story func(*trueDisks)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 12`)
		w := &trueDisks{Cluster: c, t: t, other: c.Nodes[0], a: c.Nodes[1], b: c.Nodes[2]}
		for i, n := range w.status(w.other).Nodes {
			if !n.Directory && i == 0 {
				w.other, w.b = c.Nodes[2], c.Nodes[0]
			} else if !n.Directory && i == 3 {
				w.b = c.Nodes[3]
			}
		}
		story(w)
	})
}

func (w *trueDisks) status(n *memcluster.Node) (cluster api.Cluster) {
	_, body := n.Get("/v1/cluster")
	w.Must(json.Unmarshal([]byte(body), &cluster))
	return cluster
}

// pay gives each actor a cent.
func (w *trueDisks) pay() {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), 15*time.Second)
	defer cancel()
	for k := range trueDisksActors {
		_, err := w.Client.Send(ctx, client.Message{Type: "shipment", Key: fmt.Sprint(k), Name: "payment", Body: []byte(`{"cents": 1}`)})
		w.Must(err)
	}
	w.rounds++
}

// age returns an old copy of each node's disk and the true one, and leaves the nodes dead.
func (w *trueDisks) age(nodes ...*memcluster.Node) (old, current []vfs.FS) {
	for _, n := range nodes {
		old = append(old, n.CopyDisk())
	}
	w.pay()
	time.Sleep(time.Second)
	for _, n := range nodes {
		n.Kill()
		current = append(current, n.FS)
	}
	return old, current
}

func (w *trueDisks) startOn(n *memcluster.Node, disk vfs.FS) {
	n.Kill()
	n.FS = disk
	n.Start()
}

// mends checks that the cluster needs no operator, and has every turn.
func (w *trueDisks) mends() {
	w.t.Helper()
	w.pay()
	time.Sleep(time.Minute)
	for _, n := range w.Nodes {
		oldDisksSays(w.t, n, "")
	}
	if shards := w.status(w.other).Shards; shards != (api.ShardCounts{Total: shards.Total}) {
		w.t.Errorf("the shards are %+v", shards)
	}
	for k := range trueDisksActors {
		if _, state := w.other.Get(fmt.Sprint("/v1/actors/shipment/", k)); !strings.Contains(state, fmt.Sprint(`"paid_cents":`, w.rounds)) {
			w.t.Errorf("after %d cents, shipment %d is %s", w.rounds, k, state)
		}
	}
}

// Two nodes start on old copies. The first to be found out must not be admitted on the strength of the
// other's copy, which retires its true disk. When both true disks are back, nothing more is needed.
func TestBugTrueDiskWaitsForRetiredDisk(t *testing.T) {
	for _, reboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot=", reboot), func(t *testing.T) {
			trueDisksStory(t, func(w *trueDisks) {
				before := w.status(w.other).Nodes
				old, current := w.age(w.a, w.b)
				if reboot {
					w.a.Mapped.PowerOff()
					w.b.Mapped.PowerOff()
				}
				w.startOn(w.b, old[1]) // it stays on as a witness
				time.Sleep(5 * time.Second)
				w.startOn(w.a, old[0])
				time.Sleep(8 * time.Second)
				w.startOn(w.b, current[1])
				time.Sleep(8 * time.Second)
				w.startOn(w.a, current[0])
				w.mends()
				for i, n := range w.status(w.other).Nodes {
					if reboot && n.ID != before[i].ID { // otherwise b proves itself, and a is rebuilt from it
						w.t.Errorf("the true disk of %s was retired", n.Name)
					}
				}
			})
		})
	}
}

// One disk is lost for good. Another node runs for a while on an old copy and then on an empty disk, which is refused.
// Neither may cost its true disk the page, by which that needs no word from the lost one.
func TestTrueDiskKeepsItsPageWhileAnotherIsRefused(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		old, current := w.age(w.b)
		w.a.Kill()
		time.Sleep(10 * time.Second)
		w.startOn(w.a, vfs.NewCrashableMem())
		w.startOn(w.b, old[0])
		time.Sleep(45 * time.Second)
		w.startOn(w.b, current[0])
		w.mends()
	})
}

// A node comes back with an empty disk while the only other that may have its turns is on an old copy that waits to be judged.
// Its true disk must stay a member, so that it is enough to put that back.
func TestDiskIsNotRetiredBesideAnUncheckedOne(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		old, _ := w.age(w.b)
		w.a.Kill()
		kept := w.a.FS
		w.startOn(w.b, old[0])
		time.Sleep(5 * time.Second)
		w.startOn(w.a, vfs.NewCrashableMem())
		time.Sleep(5 * time.Second)
		oldDisksSays(w.t, w.a, "waiting to be admitted")
		w.startOn(w.a, kept)
		w.mends()
	})
}

// A node that has rebooted beside an absent replica is willing, and yet those shards have no majority.
func TestShardsThatWaitForAnUnsureReplicaCountAsUnavailable(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		w.a.PowerOff()
		w.b.PowerOff()
		time.Sleep(10 * time.Second)
		w.b.Start()
		time.Sleep(15 * time.Second)
		w.countAsUnavailable(w.sharedShards(), w.other, w.b)
		w.a.Start()
		w.mends()
	})
}

// So it is if a replica has no leader because nothing but gossip reaches it.
func TestShardsThatWaitForAnUnreachableReplicaCountAsUnavailable(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var blocked atomic.Bool
		for i := range 3 {
			c.Add().Tune = func(e *env.Env) {
				e.Net = firewalled{e.Net, func(addr string) bool {
					return blocked.Load() && strings.HasSuffix(addr, ":7001") && (i == 2 || addr == "10.0.0.3:7001")
				}}
			}
		}
		c.Found(3, `"shards": 4`)
		w := &trueDisks{Cluster: c, t: t, other: c.Nodes[0]}
		blocked.Store(true)
		c.Net.Reset(c.Nodes[2].IP)
		time.Sleep(20 * time.Second)
		w.countAsUnavailable(0, c.Nodes...)
		c.Nodes[1].Kill()
		time.Sleep(10 * time.Second)
		w.countAsUnavailable(4, c.Nodes[0], c.Nodes[2])
		blocked.Store(false)
		time.Sleep(15 * time.Second)
		w.countAsUnavailable(0, c.Nodes[0], c.Nodes[2])
	})
}

// sharedShards counts the shards that have replicas on both a and b.
func (w *trueDisks) sharedShards() (shared int) {
	var routes api.Routes
	_, body := w.other.Get("/v1/cluster/routes")
	w.Must(json.Unmarshal([]byte(body), &routes))
	for _, s := range routes.Shards {
		if slices.Contains(s.Replicas, w.a.Config.Name) && slices.Contains(s.Replicas, w.b.Config.Name) {
			shared++
		}
	}
	if shared == 0 || shared == len(routes.Shards) {
		w.t.Fatalf("the story failed: the routes are %s", body)
	}
	return shared
}

func (w *trueDisks) countAsUnavailable(want int, nodes ...*memcluster.Node) {
	w.t.Helper()
	for _, n := range nodes {
		if got := w.status(n).Shards.Unavailable; got != want {
			w.t.Errorf("%s counts %d shards as unavailable, want %d", n.Config.Name, got, want)
		}
	}
}
