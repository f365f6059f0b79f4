//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A copy that has booted less often than its original is set aside as merely old, whatever it did elsewhere.
func TestBugRecoveryPrefersACopy(t *testing.T) {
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

		plan, err := staleSurvivorRecover(c, original)
		if err != nil {
			return // a refusal loses nothing
		}
		time.Sleep(time.Minute)
		if paid, ok := twinsPaid(c, original, 1); !ok {
			t.Fatalf("the story failed: no answer after %+v", plan)
		} else if paid != 11 {
			t.Errorf("the recovery kept %d of the 11 cents that a running original had, by %+v", paid, plan)
		}
	})
}
