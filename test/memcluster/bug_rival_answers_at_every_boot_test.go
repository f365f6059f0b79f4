package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The node of an abandoned recovery is a quorum by itself, and clients still have its address.
func TestBugRivalAnswersAtEveryBoot(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		abandoned, cluster := abandonRecovery(t, c, 0)
		rival := abandoned[0]
		// Gossip finds the cluster only after a moment.
		c.Net.Cut([]string{rival.IP}, twinsIPs(cluster))
		rival.Start()
		time.AfterFunc(150*time.Millisecond, c.Net.Heal)
		for range 300 {
			if status, _ := rival.Get("/readyz"); status == http.StatusOK {
				t.Fatal("it is ready to serve its old history")
			}
			time.Sleep(10 * time.Millisecond)
		}
		oldDisksSays(t, rival, "two histories")
	})
}
