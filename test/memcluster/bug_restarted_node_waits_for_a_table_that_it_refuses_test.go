package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
