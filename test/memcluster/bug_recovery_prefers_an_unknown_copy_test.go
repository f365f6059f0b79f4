//go:build openbugs

package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// No mark tells of the copy, and its log no longer reaches back to the original's.
func TestBugRecoveryPrefersAnUnknownCopy(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		original, moved := meetUnknownCopy(t, c, beyondTheLog)
		if plan, err := staleSurvivorRecover(c, original); err == nil && len(plan.Shards) > 0 && plan.Shards[0].Keeper == moved.Config.Name {
			t.Errorf("the shard restarts from the copy: %+v", plan)
		}
	})
}
