//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The two nodes of an abandoned recovery boot together, and find each other a second before they find the cluster.
func TestBugRivalPairAnswersAtBoot(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		abandoned, cluster := recoverApart(t, c, 1)
		c.Net.Cut(twinsIPs(abandoned), twinsIPs(cluster))
		for _, n := range abandoned {
			n.Start()
		}
		time.AfterFunc(time.Second, c.Net.Heal)
		for range 30 {
			if paid, ok := twinsPaid(c, abandoned[0], 1); ok {
				t.Fatalf("the abandoned recovery answers, and reads %d of 2 cents", paid)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}
