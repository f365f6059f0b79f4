//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The cluster is down when the recovered node returns, and its own nodes start one at a time.
func TestBugAbandonedRecoveryTakesALoneNode(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		abandoned, cluster := abandonRecovery(t, c, 0)
		for _, n := range cluster {
			n.Kill()
		}
		abandoned[0].Start()
		cluster[3].Start()
		time.Sleep(20 * time.Second)
		if paid, ok := twinsPaid(c, cluster[3], 1); ok && paid != 2 {
			t.Errorf("a node has gone over to the abandoned recovery, and reads %d of 2 cents", paid)
		}
	})
}
