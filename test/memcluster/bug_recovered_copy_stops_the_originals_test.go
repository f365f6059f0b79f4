//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// To the originals this is a forced recovery that gave them up, and started from an old disk.
func TestBugRecoveredCopyStopsTheOriginals(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		bringBack(c, recoverACopy(t, c), 2)
		c.Net.Heal()
		time.Sleep(time.Minute)
		readsOriginal(t, c, c.Nodes[0])
	})
}
