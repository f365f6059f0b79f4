package memcluster_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node is removed while it is down, and the replicas that its shard has afterwards are all lost.
// It comes back with the last copy. A recovery must start from that, and not from nothing.
func TestBugRemovedNodeCannotBeKeeper(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.Join = []string{"10.0.0.1:7000", "10.0.0.2:7000", "10.0.0.3:7000", "10.0.0.4:7000", "10.0.0.5:7000"}
		}
		c.Found(5, `"shards": 1`)
		lastCopyPay(t, c, c.Nodes[0], 1, "paid")
		time.Sleep(time.Second)
		removed := lastCopyReplicas(c, c.Nodes[0], 1)[2]
		c.Must(removed.Stop())
		others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *memcluster.Node) bool { return n == removed })
		time.Sleep(2 * time.Minute)
		if status, body := lastCopyAsk(c, others[0], "POST", "/v1/cluster/nodes", "", `{"action": "remove", "name": "`+removed.Config.Name+`"}`); status >= http.StatusMultipleChoices {
			t.Fatalf("the story failed: %s", body)
		}
		time.Sleep(time.Minute)

		lost := lastCopyReplicas(c, others[0], 1)
		survivor := others[slices.IndexFunc(others, func(n *memcluster.Node) bool { return !slices.Contains(lost, n) })]
		for _, n := range lost {
			n.PowerOff()
		}
		removed.Start()
		time.Sleep(time.Minute)
		lastCopyAsk(c, removed, "POST", "/v1/cluster/vouch", "", "{}")
		time.Sleep(10 * time.Second)
		plan, err := lastCopyRecover(c, survivor)
		c.Must(err)
		time.Sleep(time.Minute)
		if paid, ok := lastCopyPaid(c, survivor, 1); !ok {
			t.Error("after the recovery the shipment cannot be read")
		} else if paid != 1 {
			t.Errorf("the payment is on a running node, and the recovery did without it: %+v", plan.Shards)
		}
		removed.PowerOff()
		removed.Start()
		time.Sleep(time.Minute)
		lastCopyPay(t, c, removed, 1, "as a member")
	})
}
