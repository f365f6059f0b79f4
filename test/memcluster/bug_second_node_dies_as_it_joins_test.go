package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A cluster of one admits a second node, which dies before it has saved its identity, and comes back as another.
func TestBugSecondNodeDiesAsItJoins(t *testing.T) { secondNodeDies(t, func(*memcluster.Node) {}) }

func secondNodeDies(t *testing.T, meanwhile func(first *memcluster.Node)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		first, second := c.Nodes[0], c.Add()
		droppedVoterPay(t, c, first, 1, "before")
		c.Net.Degrade([]string{first.IP}, []string{second.IP}, memnet.Conditions{Delay: 50 * time.Millisecond})
		second.Start()
		for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
			if status, body := first.Get("/v1/cluster/routes"); status == http.StatusOK && strings.Contains(body, second.URL) {
				break // it has a seat, and has not heard so
			} else if time.Since(began) > 10*time.Second {
				t.Fatal("the story failed: the second node got no seat")
			}
		}
		second.Kill()
		meanwhile(first)
		c.Net.Heal()
		second.Start()
		time.Sleep(time.Minute)
		if _, ok := droppedVoterPaid(c, first, 1); ok {
			return
		}
		_, why := first.Get("/readyz")

		plan, err := droppedVoterRecover(c, first)
		c.Must(err)
		time.Sleep(15 * time.Second)
		if paid, ok := droppedVoterPaid(c, second, 1); !ok || paid != 1 || len(plan.Shards) > 0 {
			t.Fatalf("the recovery %+v has left %d cents, which can be read: %v", plan, paid, ok)
		}
		t.Errorf("with both nodes up, the cluster did not work until it was recovered: %s", why)
	})
}
