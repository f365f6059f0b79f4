package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Five nodes are cut three to two, and a process on the larger side is killed and started, with no reboot.
// Its page agrees with its disk, and with it the side has a majority. It must not wait for the heal.
func TestBugRestartOnABareMajority(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5)
		time.Sleep(5 * time.Second)
		n := c.Nodes
		c.Net.Cut([]string{n[0].IP, n[1].IP, n[2].IP}, []string{n[3].IP, n[4].IP})
		defer c.Net.Heal()
		time.Sleep(10 * time.Second)
		n[2].Kill()
		n[2].Start()
		time.Sleep(15 * time.Second)
		if status, why := n[2].Get("/readyz"); status != http.StatusOK {
			t.Errorf("15 s after its restart on the larger side, the node says %s", why)
		}
	})
}
