package memcluster_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

var shipping = []actor.Definition{freight.Shipments, freight.Accounts}

// copiesRemoveTheFirst leaves three copies, of which the first is lost and removed. The originals
// have 11 cents for shipment 1, and have booted that many times since they were copied.
func copiesRemoveTheFirst(t *testing.T, c *memcluster.Cluster, boots int) (originals []vfs.FS) {
	c.Found(3, `"shards": 1`)
	twinsPay(t, c, c.Nodes[0], 1, "before")
	copies := copyDisks(c)
	originals = bootAndPay(t, c, copyDisks(c), 1, 10)
	for range boots - 1 {
		originals = bootAndPay(t, c, originals, 1, 0)
	}
	bootAndPay(t, c, copies, 2, 10)
	c.Nodes[0].PowerOff()
	time.Sleep(2 * time.Minute)
	if status := oldDisksCall(c, c.Nodes[1], "/v1/cluster/nodes", `{"name": "n1", "action": "remove"}`); status/100 != 2 {
		t.Fatalf("the story failed: the removal is answered with %d", status)
	}
	time.Sleep(10 * time.Second)
	return originals
}

// bringBack starts some nodes on their original disks, out of reach of the rest, and vouches for them.
func bringBack(c *memcluster.Cluster, originals []vfs.FS, nodes int) {
	c.Net.Cut(twinsIPs(c.Nodes[:nodes]), twinsIPs(c.Nodes[nodes:]))
	for i, n := range c.Nodes[:nodes] {
		n.PowerOff()
		n.FS = originals[i]
	}
	time.Sleep(time.Second) // no packet of a copy may reach an original
	for _, n := range c.Nodes[:nodes] {
		n.Start()
	}
	time.Sleep(20 * time.Second)
	for _, n := range c.Nodes[:nodes] {
		oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
	}
	time.Sleep(10 * time.Second)
}

func readsOriginal(t *testing.T, c *memcluster.Cluster, nodes ...*memcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		first, ok := twinsPaid(c, n, 1)
		if second, _ := twinsPaid(c, n, 2); !ok || first != 11 || second != 0 {
			_, why := n.Get("/readyz")
			t.Errorf("the originals acknowledged 11 cents and 0, and %s reads %d and %d (answered: %v): %s", n.Config.Name, first, second, ok, why)
		}
	}
}

// A copy that boots among the originals waits, or is set aside. It must not hand them its table meanwhile.
func TestBugBootingCopyHandsOutItsTable(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		originals := copiesRemoveTheFirst(t, c, 1)
		moved := c.Nodes[2]
		keepAhead(c, moved)
		moved.PowerOff() // so that it is behind no mark
		moved.Start()
		time.Sleep(10 * time.Second)
		moved.PowerOff()
		bringBack(c, originals, 2)
		c.Net.Heal()
		moved.Start()
		time.Sleep(time.Minute)
		readsOriginal(t, c, c.Nodes[:2]...)
		oldDisksSays(t, moved, "n2 saw syncs that it never made")
	})
}

// Nor may one that is moved while it runs.
func TestBugRunningCopyHandsOutItsTable(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		originals := copiesRemoveTheFirst(t, c, 1)
		moved := c.Nodes[2]
		keepAhead(c, moved)
		moved.PowerOff() // so that it is of a later boot than its original
		moved.Start()
		time.Sleep(10 * time.Second)
		bringBack(c, originals, 2)
		c.Net.Heal()
		time.Sleep(time.Minute)
		readsOriginal(t, c, c.Nodes[:2]...)
	})
}

// Nor does a recovery take the table from the disk that a copy has set aside.
func TestBugRecoveryTakesTheTableOfACopy(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		originals := copiesRemoveTheFirst(t, c, 2)
		original, moved := c.Nodes[1], c.Nodes[2]
		moved.PowerOff()
		original.PowerOff() // alone it elects nobody, and so its table stays older than the copy's
		original.FS = originals[1]
		time.Sleep(time.Second) // no packet of a copy may reach an original
		original.Start()
		time.Sleep(20 * time.Second)
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		moved.Start()
		time.Sleep(time.Minute)
		refusesToRecover(t, c, original, "the newest table is on a disk that n3 set aside")
		stores, err := disk.ListCondemned(moved.FS, memcluster.Data)
		c.Must(err)
		c.Must(moved.FS.Rename(stores[0].Path, "/elsewhere"))
		recoversTo(t, c, original, 11, 0)
	})
}

// recoverACopy leaves the third node running as a copy that was recovered by force, and the others off.
func recoverACopy(t *testing.T, c *memcluster.Cluster) (originals []vfs.FS) {
	c.Found(3, `"shards": 1`)
	rest, moved := c.Nodes[:2], c.Nodes[2]
	twinsPay(t, c, rest[0], 1, "before")
	copies := copyDisks(c)
	originals = bootAndPay(t, c, copyDisks(c), 1, 10)
	bootAndPay(t, c, copies, 2, 10)
	for _, n := range rest {
		n.PowerOff()
	}
	time.Sleep(30 * time.Second)
	recoversTo(t, c, moved, 1, 10)
	moved.PowerOff() // so that it is of a later boot than its original
	moved.Start()
	time.Sleep(10 * time.Second)
	return originals
}

// Originals that a recovered copy has removed must stop, like any nodes that a recovery gave up. But they keep all that they had.
func TestOriginalsThatACopyRemovedAreRecovered(t *testing.T) {
	for name, refilled := range map[string]bool{"removed": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				originals := recoverACopy(t, c)
				rest, moved := c.Nodes[:2], c.Nodes[2]
				if refilled {
					for _, n := range rest {
						n.FS = vfs.NewCrashableMem()
						n.Start()
					}
					time.Sleep(time.Minute)
				}

				bringBack(c, originals, 2)
				c.Net.Heal()
				time.Sleep(time.Minute)
				if _, ok := twinsPaid(c, rest[0], 1); ok {
					t.Fatal("a node that was given up goes on")
				}
				moved.Kill()
				if !refilled {
					rest[0].Kill()
					rest[0].Start()
				}
				time.Sleep(30 * time.Second)
				removedRecoversTo(t, c, rest[0], 11, 0)
				twinsPay(t, c, rest[0], 1, "after")

				moved.Start()
				time.Sleep(30 * time.Second)
				if paid, ok := twinsPaid(c, rest[0], 1); !ok || paid != 12 {
					t.Errorf("with the copy back, %d of 12 cents are paid (answered: %v)", paid, ok)
				}
			})
		})
	}
}

// An original is behind a recovered copy's marks, but those are of another history, and convict it of nothing.
func TestRecoveredCopyConvictsNoOriginal(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		rest, moved := c.Nodes[:2], c.Nodes[2]
		twinsPay(t, c, rest[0], 1, "before")
		copies := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 10)
		bootAndPay(t, c, bootAndPay(t, c, copies, 2, 10), 2, 0)
		for _, n := range rest {
			n.PowerOff()
		}
		time.Sleep(30 * time.Second)
		recoversTo(t, c, moved, 1, 10)
		for i, n := range rest {
			n.FS = originals[i]
		}
		original := c.Nodes[0]
		original.Start()
		time.Sleep(2 * time.Minute)
		wantGivenUp(t, c, original)

		moved.Kill()
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		time.Sleep(30 * time.Second)
		removedRecoversTo(t, c, original, 11, 0)
	})
}

// After this many payments a log no longer has the entries from before them.
const beyondTheLog = 500

// meetVouchedCopy is [meetCopy] on five nodes, with a copy that was vouched for among the copies, and so owns to any mark.
func meetVouchedCopy(t *testing.T, c *memcluster.Cluster, payments int) (original, moved *memcluster.Node) {
	c.Found(5, `"shards": 1`, `"replicas": 5`)
	original, moved = c.Nodes[0], c.Nodes[4]
	twinsPay(t, c, original, 1, "before")
	copies := copyDisks(c)
	originals := bootAndPay(t, c, copyDisks(c), 1, 10)
	bootAndPay(t, c, copies, 2, payments)
	for range 8 {
		for _, n := range c.Nodes {
			n.Kill()
			n.Start()
		}
		time.Sleep(10 * time.Second)
	}
	moved.PowerOff()
	moved.Start()
	time.Sleep(10 * time.Second)
	if status := oldDisksCall(c, moved, "/v1/cluster/vouch", "{}"); status >= http.StatusBadRequest {
		t.Fatalf("the story failed: the vouch is answered with %d", status)
	}
	for _, n := range c.Nodes[:4] {
		n.PowerOff()
	}
	bringBack(c, originals, 1)
	c.Net.Heal()
	time.Sleep(30 * time.Second)
	return original, moved
}

// A vouch that was given elsewhere says nothing of what the originals have.
func TestBugRecoveryPrefersAVouchedCopy(t *testing.T) {
	for name, allow := range map[string]bool{"left out": false, "allowed": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				original, moved := meetVouchedCopy(t, c, beyondTheLog)
				refusesToRecover(t, c, original, "either of the two may be a copy")
				if !allow {
					moved.Kill()
					time.Sleep(30 * time.Second)
					recoversTo(t, c, original, 11, 0)
					return
				}
				oldDisksCall(c, moved, "/v1/cluster/vouch", "{}")
				oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
				plan, err := recoverSound(c, original)
				if err != nil || len(plan.Shards) != 1 || plan.Shards[0].Keeper != "n5" || len(plan.Shards[0].Overwrites) != 1 || plan.Shards[0].Overwrites[0] != "n1" {
					t.Errorf("the plan must say that n5 overwrites n1, and is %+v: %v", plan, err)
				}
			})
		})
	}
}

// meetUnknownCopy goes on to restart the copy, which forgets that it was ever accused.
// It is then vouched for like any survivor that has too few peers left.
func meetUnknownCopy(t *testing.T, c *memcluster.Cluster, payments int) (original, moved *memcluster.Node) {
	original, moved = meetVouchedCopy(t, c, payments)
	moved.Kill()
	moved.Start()
	time.Sleep(20 * time.Second)
	oldDisksCall(c, moved, "/v1/cluster/vouch", "{}")
	oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
	time.Sleep(10 * time.Second)
	return original, moved
}

// Its log still shows what it is.
func TestBugRecoveryPrefersACopyWithOtherEntries(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		original, moved := meetUnknownCopy(t, c, 30)
		refusesToRecover(t, c, original, "has other entries than those that n1 knows to be committed")
		moved.Kill()
		time.Sleep(30 * time.Second)
		recoversTo(t, c, original, 11, 0)
	})
}

// A replica that merely lags has the same entries, whether they are read from memory or from the disk.
func TestRecoveryOverwritesAReplicaThatLags(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		lagging, keeper := c.Nodes[0], c.Nodes[4]
		for i := range 11 {
			twinsPay(t, c, keeper, 1, fmt.Sprint("before-", i))
		}
		time.Sleep(time.Second)
		c.Net.Cut([]string{lagging.IP}, twinsIPs(c.Nodes[1:]))
		time.Sleep(15 * time.Second)
		twinsPay(t, c, keeper, 2, "after")
		time.Sleep(time.Second)
		keeper.Kill()
		keeper.Start()
		time.Sleep(15 * time.Second)
		for _, n := range c.Nodes[1:4] {
			n.PowerOff()
		}
		time.Sleep(15 * time.Second)
		c.Net.Heal()
		time.Sleep(40 * time.Second)
		recoversTo(t, c, lagging, 11, 1)
	})
}

// Both sides of a cut are recovered, and the first leaves its seat to a drained node of the second, whose table is then ahead.
// That node runs, without a quorum, when one of the first side restarts.
func TestBugRestartedNodeWaitsForATableThatItRefuses(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(6, `"shards": 6`)
		kept, other := c.Nodes[:3], c.Nodes[3:]
		restarted, rival := kept[0], other[2]
		drained := `{"name": "` + rival.Config.Name + `", "action": `
		oldDisksCall(c, kept[0], "/v1/cluster/nodes", drained+`"drain"}`)
		time.Sleep(20 * time.Second)
		c.Net.Cut(twinsIPs(kept), twinsIPs(other))
		time.Sleep(10 * time.Second)
		recoverSide(t, c, kept[0])
		recoverSide(t, c, other[0])
		twinsPay(t, c, kept[0], 1, "on one side")
		oldDisksCall(c, other[0], "/v1/cluster/nodes", drained+`"resume"}`)
		oldDisksCall(c, other[0], "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		other[0].Kill()
		other[1].Kill()
		c.Net.Heal()
		time.Sleep(30 * time.Second)

		restarted.Kill()
		restarted.Start()
		time.Sleep(10 * time.Second)
		rival.Kill()
		time.Sleep(15 * time.Second)
		chooseSide(t, c, restarted)
		oldDisksSays(t, restarted, "")
		if paid, ok := twinsPaid(c, restarted, 1); !ok || paid != 1 {
			t.Errorf("it reads %d of 1 cent (answered: %v)", paid, ok)
		}
	})
}

// failedPulls counts those lines of a node's log.
type failedPulls struct{ atomic.Int64 }

func (f *failedPulls) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("could not pull the table")) {
		f.Add(1)
	}
	return len(line), nil
}

// Two recoveries have made tables of one lineage, so the changes of the later do not fit the earlier.
func TestBugUnfitTableIsPulledWithoutPause(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		first, second := c.Nodes[1], c.Nodes[0]
		twinsPay(t, c, first, 1, "before")
		time.Sleep(time.Second)
		second.PowerOff()
		c.Nodes[2].PowerOff()
		time.Sleep(time.Minute)
		recoversTo(t, c, first, 1, 0)
		first.PowerOff()

		second.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, second, "/v1/cluster/vouch", "{}")
		time.Sleep(5 * time.Second)
		recoversTo(t, c, second, 1, 0)
		c.Add().Start()
		c.Add().Start()
		time.Sleep(time.Minute)

		var pulls failedPulls
		first.Tune = func(e *env.Env) {
			e.Log = slog.New(slog.NewTextHandler(&pulls, &slog.HandlerOptions{Level: slog.LevelDebug}))
		}
		first.Start()
		time.Sleep(8 * time.Second)
		first.Kill()
		if n := pulls.Load(); n > 100 {
			t.Errorf("it failed to pull the table %d times in 8 s", n)
		}
	})
}
