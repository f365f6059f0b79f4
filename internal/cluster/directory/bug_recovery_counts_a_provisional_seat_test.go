package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
)

// One of four nodes gets a new disk, and another is lost for good before it has confirmed that. The new disk does not
// count toward the lease yet, so the directory, though it has its own majority, cannot act. A recovery must not wait for it.
func TestBugRecoveryCountsAProvisionalSeat(t *testing.T) {
	withFounded(t, 4, func(c *testCluster) {
		leader := c.directoryLeader()
		keeps := func(n *testNode) bool { return leader.Table().Directory.Involves(n.Self.ID) }
		replaced := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return !keeps(n) })]
		lost := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return keeps(n) && n != leader })]
		c.net.Degrade([]string{lost.ip}, []string{leader.ip}, memnet.Conditions{Delay: 100 * time.Millisecond})

		replaced.wipe()
		for began := time.Now(); leader.Table().Provisional() == 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				c.Fatal("the new disk was not admitted")
			}
		}
		lost.kill()
		time.Sleep(testGrace)
		if leader.members.InMajority() {
			c.Fatal("two of four nodes and a provisional seat have the lease")
		}

		c.recoverOn(leader)
		c.awaitWhole(time.Minute)
		c.mark()
	})
}
