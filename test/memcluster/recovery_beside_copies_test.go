package memcluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A copy that was recovered by force has a table of a later lineage, in which the originals are given up.
func TestBugRecoveredCopyRemovesAnOriginal(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		original, moved := c.Nodes[0], c.Nodes[2]
		twinsPay(t, c, original, 1, "before")
		copies := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 10)
		bootAndPay(t, c, copies, 2, 10)
		original.PowerOff()
		c.Nodes[1].PowerOff()
		time.Sleep(30 * time.Second)
		recoversTo(t, c, moved, 1, 10)

		c.Net.Cut([]string{moved.IP}, []string{original.IP})
		original.FS = originals[0]
		original.Start()
		time.Sleep(20 * time.Second)
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		c.Net.Heal()
		time.Sleep(time.Minute)
		moved.Kill()
		time.Sleep(30 * time.Second)
		if _, err := staleSurvivorRecover(c, original); err != nil {
			if _, err := recoverSound(c, original); err != nil { // as the refusal asks
				t.Fatalf("the original cannot be recovered, although the copy is stopped: %v", err)
			}
		}
		time.Sleep(time.Minute)
		readsOriginal(t, c, original)
	})
}

// meetCopy leaves the first node with 11 cents for shipment 1, and the last as a running copy with
// 1 cent for it and 10 for shipment 2, in a log of a later term. The rest are lost.
func meetCopy(t *testing.T, c *memcluster.Cluster) (original, moved *memcluster.Node) {
	last := len(c.Nodes) - 1
	original, moved = c.Nodes[0], c.Nodes[last]
	rest := c.Nodes[:last]
	twinsPay(t, c, original, 1, "before")
	copies := copyDisks(c)
	originals := bootAndPay(t, c, copyDisks(c), 1, 10)
	bootAndPay(t, c, copies, 2, 10)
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

	c.Net.Cut([]string{moved.IP}, twinsIPs(rest))
	for i, n := range rest {
		n.PowerOff()
		n.FS = originals[i]
	}
	time.Sleep(time.Second) // no packet of a copy may reach an original
	original.Start()
	time.Sleep(20 * time.Second)
	oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
	time.Sleep(10 * time.Second)
	c.Net.Heal()
	time.Sleep(30 * time.Second)
	return original, moved
}

func refusesToRecover(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, why string) {
	t.Helper()
	if plan, err := staleSurvivorRecover(c, n); err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("%s recovers by %+v, with error %v", n.Config.Name, plan, err)
	}
}

func recoversTo(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, first, second int64) {
	t.Helper()
	_, err := staleSurvivorRecover(c, n)
	c.Must(err)
	hasCents(t, c, n, first, second)
}

func hasCents(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, first, second int64) {
	t.Helper()
	time.Sleep(time.Minute)
	for i, want := range []int64{first, second} {
		if paid, ok := twinsPaid(c, n, i+1); !ok || paid != want {
			t.Errorf("shipment %d has %d cents, want %d (answered: %v)", i+1, paid, want, ok)
		}
	}
}

// Too few of five nodes are left to convict the copy.
func TestBugRecoveryKeepsADisputedCopy(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		original, moved := meetCopy(t, c)
		refusesToRecover(t, c, original, "may be a copy")
		refusesToRecover(t, c, moved, "may be a copy")
		moved.Kill()
		time.Sleep(30 * time.Second)
		recoversTo(t, c, original, 11, 0)
	})
}

// On two nodes the copy is set aside, and that leaves no majority.
func TestBugRecoveryKeepsAConvictedCopy(t *testing.T) {
	for _, choice := range []string{"left out", "allowed"} {
		t.Run(choice, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(2, `"shards": 1`)
				original, moved := meetCopy(t, c)
				refusesToRecover(t, c, original, "has set aside a disk that may be a copy")
				stores, err := disk.ListCondemned(moved.FS, memcluster.Data)
				c.Must(err)
				if choice == "left out" {
					c.Must(moved.FS.Rename(stores[0].Path, "/elsewhere"))
					recoversTo(t, c, original, 11, 0)
				} else {
					c.Must(moved.FS.Remove(stores[0].Path + "/CONDEMNED"))
					recoversTo(t, c, original, 1, 10)
				}
			})
		})
	}
}

// A copy that has booted less often than its original is set aside as merely old, whatever it did elsewhere.
func TestBugRecoveryPrefersACopy(t *testing.T) {
	t.Run("left out", func(t *testing.T) { recoverBesideOldCopy(t, false) })
	t.Run("allowed", func(t *testing.T) { recoverBesideOldCopy(t, true) })
}

func recoverBesideOldCopy(t *testing.T, allow bool) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		original, replaced := c.Nodes[0], c.Nodes[1]
		twinsPay(t, c, original, 1, "before")
		copies := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 0)
		originals = bootAndPay(t, c, originals, 1, 10)
		bootAndPay(t, c, copies, 2, 10)
		for range 24 { // far more elections than the originals can have had
			for _, n := range c.Nodes {
				n.Kill()
				n.Start()
			}
			time.Sleep(10 * time.Second)
		}

		original.PowerOff()
		replaced.PowerOff()
		original.FS = originals[0]
		time.Sleep(time.Second) // no packet of a copy may reach an original
		original.Start()
		time.Sleep(20 * time.Second)
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		replaced.Start()
		time.Sleep(time.Minute)

		refusesToRecover(t, c, original, "may be a copy")
		stores, err := disk.ListCondemned(replaced.FS, memcluster.Data)
		c.Must(err)
		if allow {
			c.Must(replaced.FS.Remove(stores[0].Path + "/CONDEMNED"))
			recoversTo(t, c, original, 1, 10)
		} else {
			c.Must(replaced.FS.Rename(stores[0].Path, "/elsewhere"))
			recoversTo(t, c, original, 11, 0)
		}
	})
}

// The dispute of [TestBugRecoveryKeepsADisputedCopy] must not lapse when the only accuser restarts.
func TestBugRecoveryPrefersAForgottenCopy(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		original, moved := meetCopy(t, c)
		original.Kill()
		original.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		time.Sleep(20 * time.Second)

		refusesToRecover(t, c, original, "may be a copy")
		moved.Kill()
		time.Sleep(30 * time.Second)
		recoversTo(t, c, original, 11, 0)
	})
}
