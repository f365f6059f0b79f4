package directory

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// The nodes set their disks aside, and run a program that is too old for the cluster.
func TestBugRecoverySeatsAnOlderNode(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		c.directoryLeader().controller.Load().submit(c.Context(), func(t *placement.Table) (placement.Rows, error) {
			settings := t.Settings
			settings.ClusterVersion++
			return placement.Rows{Settings: &settings}, nil
		})
		time.Sleep(5 * time.Second)
		c.condemn(c.nodes...)
		time.Sleep(10 * time.Second)
		if plan, err := c.nodes[0].Recover(c.Context(), api.Recover{}); err == nil || !strings.Contains(err.Error(), "run a newer program") {
			c.Fatalf("a plan seats nodes that cannot take part: %v, %v", plan.Replace, err)
		}
	})
}
