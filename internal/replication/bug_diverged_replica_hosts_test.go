//go:build openbugs

package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// A follower's row changes as by bad memory, and it takes the lead before a check comes by. Two sound replicas are in reach.
func TestBugDivergedReplicaHosts(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		bad, key := w.Nodes[1], w.cells.key(1)
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 1, []byte("900"))
		w.converge(bad)
		time.Sleep(time.Second)
		b := bad.Disk.DB.NewBatch()
		b.Set(key, []byte("100"))
		w.Must(errors.Join(bad.Disk.Sync(b), b.Close()))
		if w.Prefer(bad, rig.Shard).Barrier(t.Context()) == nil && w.rows(bad)[string(key)] != "900" {
			t.Error("a replica that has diverged may answer reads")
		}
	})
}
