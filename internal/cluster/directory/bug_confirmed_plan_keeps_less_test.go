package directory

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Between a plan and its confirmation, the only disk is found to have less of its log.
func TestBugConfirmedPlanKeepsLess(t *testing.T) {
	withFounded(t, 1, func(c *testCluster) {
		n := c.nodes[0]
		c.condemn(n)
		plan, err := n.Recover(c.Context(), api.Recover{})
		c.must(err)
		inv, err := n.inventory(c.Context())
		c.must(err)
		inv.replicas[0].LastIndex--
		inv.replicas[0].Applied--
		_, err = n.Recover(c.Context(), api.Recover{Confirm: plan.Confirm})
		c.mustFail(err, api.CodeConflict)
	})
}
