package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

const shipmentsPutBack = 16

func payEachShipment(t *testing.T, c *memcluster.Cluster, through *memcluster.Node, id string) {
	for i := range shipmentsPutBack {
		twinsPay(t, c, through, i, id)
	}
}

// rebootOnCopies stops all nodes, and boots some on the copies of their disks. These have nothing against each other.
func rebootOnCopies(c *memcluster.Cluster, nodes []*memcluster.Node, copies []vfs.FS) {
	for _, n := range c.Nodes {
		n.PowerOff()
	}
	for _, n := range nodes {
		n.FS = copies[slices.Index(c.Nodes, n)]
		n.Start()
	}
	time.Sleep(10 * time.Second)
}

func clusterSeenBy(t *testing.T, n *memcluster.Node) (view api.Cluster) {
	if status, body := n.Get("/v1/cluster"); status != http.StatusOK || json.Unmarshal([]byte(body), &view) != nil {
		t.Fatalf("%s has no status: %s", n.Config.Name, body)
	}
	return view
}

// wantWhole checks that the cluster has that many nodes, all its replicas, and two payments of each shipment.
func wantWhole(t *testing.T, c *memcluster.Cluster, through *memcluster.Node, nodes int) {
	if view := clusterSeenBy(t, through); len(view.Nodes) != nodes || view.Shards.UnderReplicated > 0 || view.Shards.Unavailable > 0 {
		t.Errorf("the cluster has %d nodes of %d, and these shards: %+v", len(view.Nodes), nodes, view.Shards)
	}
	wantTwoCents(t, c, through)
}

func wantTwoCents(t *testing.T, c *memcluster.Cluster, through *memcluster.Node) {
	t.Helper()
	for i := range shipmentsPutBack {
		if paid, ok := twinsPaid(c, through, i); paid != 2 || !ok {
			t.Fatalf("a read shows %d of 2 cents (answered: %v)", paid, ok)
		}
	}
}

func rebootEach(c *memcluster.Cluster) {
	for _, n := range c.Nodes {
		n.PowerOff()
		n.Start()
		time.Sleep(10 * time.Second)
	}
}

// restartOnCopies is rebootOnCopies on machines that stay up, whose pages show that the folders are old.
func restartOnCopies(c *memcluster.Cluster, nodes []*memcluster.Node, copies []vfs.FS) {
	for _, n := range c.Nodes {
		n.Kill()
	}
	time.Sleep(time.Second) // or a packet that is still under way tells the copies of later syncs
	for _, n := range nodes {
		n.FS = copies[slices.Index(c.Nodes, n)]
		n.Start()
	}
	time.Sleep(5 * time.Second)
}

func goBack(t *testing.T, c *memcluster.Cluster, n *memcluster.Node) {
	t.Helper()
	recoverWith(t, c, n, api.Recover{OldFolders: true})
}

// Old folders are put back on most nodes while the others are down. Those then return with what was given up: entries, marks
// of later boots, a later table. None of it may count, and their disks, which have the only copy of it, must stay as they are.
func TestGoingBackToOldFolders(t *testing.T) {
	grow := func(c *memcluster.Cluster) {
		n := c.Add()
		n.Tune = c.Nodes[0].Tune
		n.Start()
		time.Sleep(30 * time.Second)
	}
	vouchAndGrow := func(c *memcluster.Cluster) {
		for _, n := range c.Nodes {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
			time.Sleep(2 * time.Second)
		}
		grow(c)
	}
	rebootTwice := func(c *memcluster.Cluster) {
		rebootEach(c)
		rebootEach(c)
	}
	for name, story := range map[string]struct {
		nodes, putBack, replicas int
		givenUp                  func(*memcluster.Cluster)
		clockAhead               time.Duration
	}{
		"payments":             {3, 2, 3, func(*memcluster.Cluster) {}, 0},
		"reboots":              {3, 2, 3, rebootTwice, 0},
		"reboots of five":      {5, 4, 3, rebootTwice, 0},
		"a fourth node":        {3, 2, 3, grow, 0},
		"only a fourth node":   {3, 3, 3, grow, 0},
		"a fifth node":         {4, 3, 3, grow, 0},
		"vouches":              {5, 4, 5, vouchAndGrow, 0},
		"vouches, after 2038":  {5, 4, 5, vouchAndGrow, 45 * 365 * 24 * time.Hour}, // when a vouched disk's sync numbers do not fit a signed integer
		"the only node's past": {1, 1, 1, func(*memcluster.Cluster) {}, 0},
	} {
		for how, putBack := range map[string]func(*memcluster.Cluster, []*memcluster.Node, []vfs.FS){"restarted": restartOnCopies, "rebooted": rebootOnCopies} {
			t.Run(name+", "+how, func(t *testing.T) {
				memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
					for range story.nodes {
						c.Add().Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(story.clockAhead) } }
					}
					c.Found(story.nodes, `"shards": 4`, fmt.Sprint(`"replicas": `, story.replicas))
					older := c.Nodes[:story.putBack]
					payEachShipment(t, c, older[0], "before")
					time.Sleep(10 * time.Second)
					copies := copyDisks(c)
					story.givenUp(c)
					payEachShipment(t, c, older[0], "given-up")

					putBack(c, older, copies)
					goBack(t, c, older[0])
					payEachShipment(t, c, older[0], "since")
					for _, n := range older { // nothing may rest on what only these processes remember
						n.Kill()
						n.Start()
						time.Sleep(5 * time.Second)
					}
					away := c.Nodes[story.putBack:]
					for _, n := range away {
						n.Start()
					}
					for range 10 {
						time.Sleep(time.Second)
						wantTwoCents(t, c, older[0])
					}
					for _, n := range away {
						wantGivenUp(t, c, n)
						n.Kill()
						n.FS = vfs.NewCrashableMem()
						n.Start()
					}
					time.Sleep(time.Minute)
					wantWhole(t, c, older[0], len(c.Nodes))
					wantNoDiskSetAside(t, older...)
				})
			})
		}
	}
}

// The same copies are put back twice, and the third node is down the second time. It has a history that the second recovery
// never heard of, and marks of later boots, by which it must convict nobody.
func TestGoingBackTwiceToTheSameFolders(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		payEachShipment(t, c, c.Nodes[0], "before")
		first, second := copyDisks(c), copyDisks(c)
		payEachShipment(t, c, c.Nodes[0], "given-up")
		restartOnCopies(c, c.Nodes, first)
		goBack(t, c, c.Nodes[0])
		payEachShipment(t, c, c.Nodes[0], "given-up-too")
		rebootEach(c)
		rebootEach(c)
		restartOnCopies(c, c.Nodes[:2], second)
		goBack(t, c, c.Nodes[0])
		payEachShipment(t, c, c.Nodes[0], "since")

		c.Nodes[2].Start()
		time.Sleep(time.Minute)
		chooseSide(t, c, c.Nodes[0])
		wantTwoCents(t, c, c.Nodes[0])
		wantNoDiskSetAside(t, c.Nodes...)
	})
}

// The later copy has seen syncs that the earlier lacks. Each shard goes on from the later, and neither is set aside.
func TestGoingBackToFoldersOfDifferentAges(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		copies := copyDisks(c)
		payEachShipment(t, c, c.Nodes[0], "between")
		time.Sleep(10 * time.Second)
		copies[1] = c.Nodes[1].CopyDisk()
		payEachShipment(t, c, c.Nodes[0], "given-up")
		restartOnCopies(c, c.Nodes, copies)
		goBack(t, c, c.Nodes[0])
		payEachShipment(t, c, c.Nodes[0], "since")
		for _, n := range c.Nodes {
			n.Kill()
			n.Start()
			time.Sleep(10 * time.Second)
			wantTwoCents(t, c, n)
		}
		wantNoDiskSetAside(t, c.Nodes...)
	})
}

// The third node's disk, which has a bad bit, has the only copy of the turns that were given up. Nothing may say that it can be deleted.
func TestDamagedDiskWithGivenUpTurnsIsNotSuperseded(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		older, newer := c.Nodes[:2], c.Nodes[2]
		payEachShipment(t, c, older[0], "before")
		copies := copyDisks(c)
		twinsPay(t, c, older[0], 0, "the-bad-bit")
		payEachShipment(t, c, older[0], "given-up")

		rebootOnCopies(c, older, copies)
		goBack(t, c, older[0])
		lastSyncFlip(t, newer.FS, "the-bad-bit")
		payEachShipment(t, c, older[0], "since")
		newer.Start() // which finds the damage, and exits
		time.Sleep(time.Second)
		newer.Kill()
		newer.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, older[0], 3)
		if stores, err := disk.ListCondemned(newer.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}

// A node is cleared by a plan only in the process that the plan asked. The same folder, put back later, is an old copy.
func TestOldFolderIsNotClearedByAnEarlierRecovery(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		payEachShipment(t, c, c.Nodes[0], "before")
		first, second := copyDisks(c), copyDisks(c)
		restartOnCopies(c, c.Nodes, first)
		goBack(t, c, c.Nodes[0])
		payEachShipment(t, c, c.Nodes[0], "since")
		again := c.Nodes[2]
		again.PowerOff()
		again.FS = second[2]
		again.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, again, 3)
		if stores, err := disk.ListCondemned(again.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}

// The later copies remember syncs of the first that it has lost.
func TestKeeperMayBeKilledAsSoonAsOldFoldersAreRecovered(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		keeper := c.Nodes[0]
		payEachShipment(t, c, keeper, "first")
		var copies []vfs.FS
		for _, n := range c.Nodes {
			twinsPay(t, c, keeper, shipmentsPutBack, n.Config.Name)
			time.Sleep(6 * time.Second)
			copies = append(copies, n.CopyDisk())
		}
		payEachShipment(t, c, keeper, "given up")
		restartOnCopies(c, c.Nodes, copies)
		plan := post[api.Recovery](t, c, keeper, "/v1/cluster/recover", `{"old_folders": true}`)
		post[api.Recovery](t, c, keeper, "/v1/cluster/recover", fmt.Sprintf(`{"old_folders": true, "confirm": %q}`, plan.Confirm))
		keeper.Kill()
		keeper.Start()
		time.Sleep(time.Minute)
		payEachShipment(t, c, keeper, "second")
		wantWhole(t, c, keeper, 3)
	})
}
