package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// All power is lost when a newcomer has been admitted and has not yet saved its identity. It comes back
// as another, with no record of anybody. The others must not wait for the one that never reached a disk.
func TestBugPowerCutWhileANodeJoins(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		newcomer := c.Add()
		newcomer.Start()
		for began := time.Now(); ; {
			time.Sleep(5 * time.Millisecond)
			if status, metrics := newcomer.Get("/metrics"); status == http.StatusOK && !strings.Contains(metrics, "keelhaul_replication_replicas 0") {
				break // it is a learner now
			} else if time.Since(began) > 10*time.Second {
				t.Fatal("the story failed: the newcomer got no replica")
			}
		}
		for _, n := range c.Nodes {
			n.PowerOff()
		}
		newcomer.FS = vfs.NewCrashableMem() // as if its first sync had been slow
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(15 * time.Second)
		for _, n := range c.Nodes {
			oldDisksSays(t, n, "")
		}
	})
}
