//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// After a reboot no node can tell that its folder is old, so a vouch for it is taken. It founds no history, as a recovery would.

// All the directory's replicas are put back together, so none of them waits for a vouch. The node
// that was away has a table with a later member in it, which must not pass for news.
func TestBugGivenUpTableReturnsAfterAVouch(t *testing.T) {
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
func TestBugDiskWhoseAdmissionAVouchGaveUpIsSuperseded(t *testing.T) {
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
func TestBugNeedlessVouchSpoilsAFirstReturn(t *testing.T) {
	vouchedInBothHistories(t, 30*time.Second, 0)
}

// The boots differ, but the tables' versions are near each other.
func TestBugSecondLeapKeepsGivenUpRows(t *testing.T) { vouchedInBothHistories(t, 4*time.Minute, 0) }

// From 2038 on, a vouched disk's sync numbers do not fit a signed integer.
func TestBugVouchAfter2038(t *testing.T) {
	vouchedInBothHistories(t, 30*time.Second, 45*365*24*time.Hour)
}
