package memcluster_test

import (
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// withAPayment plays a story on three nodes that have something to back up.
func withAPayment(t *testing.T, story func(*testing.T, *books)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		b := &books{Cluster: c, t: t}
		b.send("shipment/1/payment", "first", `{"cents": 5}`)
		story(t, b)
	})
}

// atStep has a backup or a restore stand still for f, once it has done the first piece of a step.
func atStep(step string, f func()) backup.Options {
	var once sync.Once
	return backup.Options{Progress: func(p backup.Progress) {
		if p.Step == step {
			once.Do(f)
		}
	}}
}

// A backup that has said "Wrote" must not be replaced by an older one that was still copying.
func TestBugSlowBackupOverwritesANewerOne(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store, err := backup.OpenStore(t.TempDir())
		b.Must(err)
		var newer *backup.Manifest
		slow := atStep("Copying", func() {
			if newer, err = backup.Take(t.Context(), b.reach(), store, backup.Options{}); err != nil {
				t.Error(err)
			}
		})
		slow.Parallel = 1
		if _, err := backup.Take(t.Context(), b.reach(), store, slow); err == nil {
			t.Error("both backups say that they have the place")
		}
		if there, err := backup.Verify(t.Context(), store, backup.Options{}); err != nil || there.ID != newer.ID {
			t.Errorf("the place should have %s, and has %+v, %v", newer.ID, there, err)
		}
	})
}
