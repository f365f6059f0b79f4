package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func vouchForEach(c *memcluster.Cluster, nodes []*memcluster.Node) {
	for _, n := range nodes {
		oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		time.Sleep(2 * time.Second) // so that each has the table leap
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
func TestVouchAfter2038(t *testing.T) { vouchedInBothHistories(t, 30*time.Second, 45*365*24*time.Hour) }
