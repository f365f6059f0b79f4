//go:build openbugs

package memcluster_test

import (
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugEmptyNodeSticksToTheOldCluster(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		_, newcomer := meetOldClusterFirst(c)
		if status, why := newcomer.Get("/readyz"); status != http.StatusOK {
			t.Errorf("the newcomer is not admitted to the cluster that works: %s", why)
		}
	})
}
