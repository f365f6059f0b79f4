package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A copy that has booted less often than its original is set aside as merely old, whatever it did elsewhere.
func TestBugRecoveryPrefersACopy(t *testing.T) {
	t.Run("left out", func(t *testing.T) { recoverBesideOldCopy(t, false) })
	t.Run("allowed", func(t *testing.T) { recoverBesideOldCopy(t, true) })
}

func recoverBesideOldCopy(t *testing.T, allow bool) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		original, replaced := c.Nodes[0], c.Nodes[1]
		twinsPay(t, c, original, 1, "before")
		copies := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 0)
		originals = bootAndPay(t, c, originals, 1, 10)
		bootAndPay(t, c, copies, 2, 10)
		for range 24 { // far more elections than the originals can have had
			for _, n := range c.Nodes {
				n.Kill()
				n.Start()
			}
			time.Sleep(10 * time.Second)
		}

		original.PowerOff()
		replaced.PowerOff()
		original.FS = originals[0]
		time.Sleep(time.Second) // no packet of a copy may reach an original
		original.Start()
		time.Sleep(20 * time.Second)
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		replaced.Start()
		time.Sleep(time.Minute)

		refusesToRecover(t, c, original, "may be a copy")
		stores, err := disk.ListCondemned(replaced.FS, memcluster.Data)
		c.Must(err)
		if allow {
			c.Must(replaced.FS.Remove(stores[0].Path + "/CONDEMNED"))
			recoversTo(t, c, original, 1, 10)
		} else {
			c.Must(replaced.FS.Rename(stores[0].Path, "/elsewhere"))
			recoversTo(t, c, original, 11, 0)
		}
	})
}
