//go:build openbugs

package memcluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A copy that was vouched for elsewhere owns to every mark, so its table is believed.
func TestBugVouchedCopyHandsOutItsTable(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		originals := copiesRemoveTheFirst(t, c, 1)
		moved := c.Nodes[2]
		moved.PowerOff()
		moved.Start()
		time.Sleep(10 * time.Second)
		oldDisksCall(c, moved, "/v1/cluster/vouch", "{}")
		c.Nodes[1].PowerOff()
		bringBack(c, originals, 1)
		c.Net.Heal()
		time.Sleep(time.Minute)
		if _, why := c.Nodes[0].Get("/readyz"); strings.Contains(why, "was removed") {
			t.Errorf("an original has taken the copy's table: %s", why)
		}
	})
}
