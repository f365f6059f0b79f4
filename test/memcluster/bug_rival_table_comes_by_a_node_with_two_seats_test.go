package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Both sides of a cut are recovered. The first leaves its seat to a drained node of the second, whose table is then ahead.
func TestBugRivalTableComesByANodeWithTwoSeats(t *testing.T) {
	const shipments = 8
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(6, `"shards": 6`)
		kept, other := c.Nodes[:3], c.Nodes[3:]
		drained := `{"name": "` + other[2].Config.Name + `", "action": `
		oldDisksCall(c, kept[0], "/v1/cluster/nodes", drained+`"drain"}`)
		time.Sleep(20 * time.Second)
		c.Net.Cut(twinsIPs(kept), twinsIPs(other))
		time.Sleep(10 * time.Second)
		recoverSide(t, c, kept[0])
		recoverSide(t, c, other[0])
		for i := range shipments {
			twinsPay(t, c, kept[0], i, "on one side")
		}
		oldDisksCall(c, other[0], "/v1/cluster/nodes", drained+`"resume"}`)
		oldDisksCall(c, other[0], "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)

		c.Net.Heal()
		time.Sleep(30 * time.Second)
		other[1].Kill() // the other two are still a quorum
		time.Sleep(10 * time.Second)
		for _, n := range kept {
			oldDisksSays(t, n, "two histories")
		}
		other[0].Kill()
		other[2].Kill()
		time.Sleep(15 * time.Second)
		chooseSide(t, c, kept[0])
		for i := range shipments {
			if paid, ok := twinsPaid(c, kept[0], i); !ok || paid != 1 {
				t.Errorf("shipment %d has %d of 1 cent (answered: %v)", i, paid, ok)
			}
		}
	})
}
