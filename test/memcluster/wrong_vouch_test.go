package memcluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A vouch for an old copy is an operator's mistake, and loses what was written since. These limit the harm.

// Four disks of five are put back with a reboot, so they clear each other, and only their replicas wait
// for the vouch. The fifth then returns with marks of later boots, which must convict none of them.
func TestBugVouchAfterRebootIsConvicted(t *testing.T) {
	for name, restart := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 8`)
				older, newer := c.Nodes[:4], c.Nodes[4]
				payEachShipment(t, c, older[0], "before")
				time.Sleep(10 * time.Second)
				copies := copyDisks(c)
				for _, n := range slices.Concat(older, older) {
					n.PowerOff()
					n.Start()
					time.Sleep(10 * time.Second)
				}
				payEachShipment(t, c, older[0], "given-up")

				rebootOnCopies(c, older, copies)
				for _, n := range older {
					oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
				}
				payEachShipment(t, c, older[0], "since")
				if restart {
					for _, n := range older {
						n.Kill()
						n.Start()
						time.Sleep(3 * time.Second)
					}
				}
				newer.Start()
				time.Sleep(time.Minute)
				wantWhole(t, c, older[0], 5)
			})
		})
	}
}

// The third node's disk has the only copy of the turns that a vouch gave up. Nothing may say that it can be deleted.
func TestBugDiskThatAVouchGaveUpIsSuperseded(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		older, newer := c.Nodes[:2], c.Nodes[2]
		payEachShipment(t, c, older[0], "before")
		copies := copyDisks(c)
		payEachShipment(t, c, older[0], "given-up")
		time.Sleep(time.Second)
		payEachShipment(t, c, older[0], "given-up-too") // whose syncs also save that the others are committed

		rebootOnCopies(c, older, copies)
		for _, n := range older {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		payEachShipment(t, c, older[0], "since")
		newer.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, older[0], 3)
		if stores, err := disk.ListCondemned(newer.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}

// All the directory's replicas are put back together, so none of them waits for a vouch. The node
// that was away has a table with a later member in it, which must not pass for news.
func TestTableThatAVouchGaveUpIsNoNews(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 8`)
		payEachShipment(t, c, c.Nodes[0], "before")
		time.Sleep(10 * time.Second)
		var older, others []*memcluster.Node
		view := clusterSeenBy(t, c.Nodes[0])
		for _, n := range c.Nodes {
			if keepsDirectory(view, n) {
				older = append(older, n)
			} else {
				others = append(others, n)
			}
		}
		copies := copyDisks(c)
		c.Add().Start()
		time.Sleep(30 * time.Second)
		payEachShipment(t, c, older[0], "given-up")

		rebootOnCopies(c, older, copies)
		for _, n := range older {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		payEachShipment(t, c, older[0], "since")
		others[0].Start()
		time.Sleep(time.Minute)
		wantWhole(t, c, older[0], 4)
	})
}

// The fourth node's admission was given up too. So it saves the new table, and is set aside before any leader contradicts it.
func TestDiskWhoseAdmissionAVouchGaveUpIsKept(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		older := c.Nodes[:3]
		payEachShipment(t, c, older[0], "before")
		copies := copyDisks(c)
		newer := c.Add()
		newer.Start()
		time.Sleep(time.Minute)
		payEachShipment(t, c, older[0], "given-up")
		time.Sleep(time.Second)

		rebootOnCopies(c, older, copies)
		for _, n := range older {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		payEachShipment(t, c, older[0], "since")
		newer.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, older[0], 4)
		if stores, err := disk.ListCondemned(newer.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}

func vouchForEach(c *memcluster.Cluster, nodes []*memcluster.Node) {
	for _, n := range nodes {
		oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		time.Sleep(2 * time.Second)
	}
}

// The history that is given up had vouches of its own, and then took in a node. The node that was away has that history's
// marks and its table. The marks must convict nobody, and the table must neither pass for news nor leave a row.
func vouchedInBothHistories(t *testing.T, between, clockAhead time.Duration) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(clockAhead) } }
		}
		c.Found(5, `"shards": 4`, `"replicas": 5`)
		older, newer := c.Nodes[:4], c.Nodes[4]
		payEachShipment(t, c, older[0], "before")
		time.Sleep(10 * time.Second)
		copies := copyDisks(c)

		vouchForEach(c, older)
		joiner := c.Add()
		joiner.Tune = newer.Tune
		joiner.Start()
		time.Sleep(between)
		payEachShipment(t, c, older[0], "given-up")

		rebootOnCopies(c, older, copies)
		vouchForEach(c, older)
		payEachShipment(t, c, older[0], "since")
		newer.Start()
		time.Sleep(time.Minute)
		wantWhole(t, c, older[0], 5)
		wantWhole(t, c, newer, 5)
	})
}

// Both vouches take the same boot from the clock.
func TestVouchOutranksOneOfTheSameBoot(t *testing.T) {
	vouchedInBothHistories(t, 30*time.Second, 0)
}

// The boots differ, but the tables' versions are near each other.
func TestSecondLeapDropsGivenUpRows(t *testing.T) { vouchedInBothHistories(t, 4*time.Minute, 0) }

// From 2038 on, a vouched disk's sync numbers do not fit a signed integer.
func TestVouchAfter2038(t *testing.T) {
	vouchedInBothHistories(t, 30*time.Second, 45*365*24*time.Hour)
}

// In a large cluster, most nodes that wait for a vouch keep no replica of the directory.
func TestVouchForAnyNodeLeapsTheTableOnce(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 2`)
		view := clusterSeenBy(t, c.Nodes[0])
		n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return !keepsDirectory(view, n) })]
		// A leap is of a million versions, or up to the clock if that is further. A second one would add a million to either.
		const leap, perSecond = 1 << 20, 256
		byClock := float64(time.Now().Unix() * perSecond)
		var versions [3]float64
		for i := range versions {
			_, metrics := c.Nodes[0].Get("/metrics")
			_, line, _ := strings.Cut(metrics, "\nkeelhaul_cluster_table_version ")
			_, err := fmt.Sscan(line, &versions[i])
			c.Must(err)
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
			time.Sleep(5 * time.Second)
		}
		if versions[1]-versions[0] < leap || versions[2]-versions[1] >= leap || versions[2] >= max(versions[0]+leap, byClock)+leap/2 {
			t.Errorf("through two vouches, the table's versions are %.0f, which is not one leap; the clock's is %.0f", versions, byClock)
		}
	})
}

// A vouch that was given among the copies does not answer an original's mark, so the copy's table is not believed.
func TestVouchedCopyDoesNotHandOutItsTable(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		originals := copiesRemoveTheFirst(t, c, 1)
		moved := c.Nodes[2]
		moved.PowerOff()
		moved.Start()
		time.Sleep(10 * time.Second)
		oldDisksCall(c, moved, "/v1/cluster/vouch", "{}")
		c.Nodes[1].PowerOff()
		bringBack(c, originals, 1)
		c.Net.Heal()
		time.Sleep(time.Minute)
		if _, why := c.Nodes[0].Get("/readyz"); strings.Contains(why, "was removed") {
			t.Errorf("an original has taken the copy's table: %s", why)
		}
	})
}

// Nor does it go by way of an original that the copies have not removed.
func TestVouchedCopyDoesNotHandItsTableToAMember(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		originals := copiesRemoveTheFirst(t, c, 1)
		moved := c.Nodes[2]
		keepAhead(c, moved) // which ends with a vouch
		bringBack(c, originals, 2)
		c.Net.Heal()
		time.Sleep(time.Minute)
		readsOriginal(t, c, c.Nodes[:2]...)
	})
}

// keepAhead has the copies' table stay the newest after [bringBack], whose vouches make the originals'
// version leap to the clock. The copy is vouched for twice, which its next start forgets, while the copies' clocks are two hours ahead.
func keepAhead(c *memcluster.Cluster, copied *memcluster.Node) {
	for _, n := range []*memcluster.Node{c.Nodes[1], copied} {
		n.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(2 * time.Hour) } }
		defer func() { n.Tune = nil }()
		n.Kill()
		n.Start()
		time.Sleep(10 * time.Second)
	}
	for range 2 {
		c.Net.Cut([]string{copied.IP}, twinsIPs(c.Nodes[:2]))
		copied.PowerOff()
		copied.Start()
		time.Sleep(5 * time.Second)
		oldDisksCall(c, copied, "/v1/cluster/vouch", "{}")
		time.Sleep(time.Second)
		c.Net.Heal()
		time.Sleep(20 * time.Second)
	}
}
