//go:build openbugs

package memcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One of three machines is down. Another loses power and comes back with its disk intact. Two of
// three nodes then run, reach each other and hold every turn, yet no actor resumes until the third is back.
func TestBugRebootOnThreeNodes(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		pay := func(within time.Duration) error {
			ctx, cancel := context.WithTimeout(context.Background(), within)
			defer cancel()
			_, err := c.Client.Send(ctx, client.Message{Type: "shipment", Key: "box", Name: "payment", Body: []byte(`{"cents": 1}`)})
			return err
		}
		c.Must(pay(15 * time.Second))
		c.Nodes[2].PowerOff()
		c.Must(pay(15 * time.Second))
		time.Sleep(2 * time.Minute) // the two have long worked without the third, whose disk can know nothing that theirs do not

		c.Nodes[1].PowerOff()
		c.Nodes[1].Start()
		if pay(15*time.Second) != nil {
			err := pay(10 * time.Minute)
			_, why := c.Nodes[1].Get("/readyz")
			t.Errorf("no answer 15 s after the restart; after ten minutes more: %v; the restarted node says %s", err, why)
		}
	})
}
