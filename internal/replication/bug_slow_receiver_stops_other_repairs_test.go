package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// One node leads nine shards. Eight are being copied to a disk that takes a minute for each sync. The ninth goes to a sound one.
func TestBugSlowReceiverStopsOtherRepairs(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 1, Tune: func(c *replication.Config) { c.Memory = 8 << 20 }}, func(t *testing.T, w *world) {
		sender, slow, sound, leads := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.divide(9)
		for i, l := range leads {
			w.set(l, ident.Slice(i), make([]byte, 1<<20))
		}
		slow.DelaySyncs(time.Minute)
		defer slow.DelaySyncs(0)
		for _, l := range leads[1:] {
			l.Reshape(rig.IDs(sender, slow))
		}
		time.Sleep(5 * time.Second)
		for began := time.Now(); !leads[0].Reshape(rig.IDs(sender, sound)); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("the sound node waits for the slow one's snapshots")
			}
		}
	})
}
