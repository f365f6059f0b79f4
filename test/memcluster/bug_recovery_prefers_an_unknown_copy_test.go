//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The copy has owned to the original's mark, by a vouch that was given elsewhere. Its restart forgets that it was ever accused,
// and it is then vouched for like any survivor that has too few peers left.
func TestBugRecoveryPrefersAnUnknownCopy(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		original, moved := meetVouchedCopy(t, c)
		moved.Kill()
		moved.Start()
		time.Sleep(20 * time.Second)
		oldDisksCall(c, moved, "/v1/cluster/vouch", "{}")
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		if plan, err := staleSurvivorRecover(c, original); err == nil && len(plan.Shards) > 0 && plan.Shards[0].Keeper == moved.Config.Name {
			t.Errorf("the shard restarts from the copy: %+v", plan)
		}
	})
}
