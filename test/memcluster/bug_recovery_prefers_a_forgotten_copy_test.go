package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The dispute of [TestBugRecoveryKeepsADisputedCopy] must not lapse when the only accuser restarts.
func TestBugRecoveryPrefersAForgottenCopy(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		original, moved := meetCopy(t, c)
		original.Kill()
		original.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		time.Sleep(20 * time.Second)

		refusesToRecover(t, c, original, "may be a copy")
		moved.Kill()
		time.Sleep(30 * time.Second)
		recoversTo(t, c, original, 11, 0)
	})
}
