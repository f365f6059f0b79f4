//go:build openbugs

package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// The one original in reach has been down since before the snapshots. It and the copy have just what they would
// have if the copies were the cluster, and so they elect a leader without the originals' write.
func TestBugRunningCopyMeetsAnOriginalThatWasAway(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.set(w.Prefer(a, rig.Shard), 0, []byte("before"))
		w.each((*rig.Node).Crash)
		live := func(value string) {
			a.Restart()
			c.Restart()
			w.set(w.Prefer(a, rig.Shard), 0, []byte(value))
			a.Crash()
			c.Crash()
		}
		originalA, originalC := copyOfDisk(a), copyOfDisk(c)
		live("staging")
		moved := c.FS
		a.FS, c.FS = originalA, originalC
		live("real")
		c.FS = moved
		b.Restart()
		c.Restart()
		time.Sleep(20 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
			t.Errorf("an original goes on with the copy's %q", w.rows(b))
		}
	})
}
