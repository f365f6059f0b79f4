package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// All originals run, but the two followers exchange nothing after the snapshots. That may be chance, and here a cut link sees to it.
func TestBugRunningCopyIsKnownOnlyToTheLeader(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.set(w.Prefer(a, rig.Shard), 0, []byte("before"))
		w.each((*rig.Node).Crash)
		live := func(value string) {
			w.each((*rig.Node).Restart)
			w.set(w.Prefer(a, rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			w.each((*rig.Node).Crash)
		}
		w.Net.Cut([]string{b.IP}, []string{c.IP})
		originalA, originalB, originalC := copyOfDisk(a), copyOfDisk(b), copyOfDisk(c)
		live("staging")
		moved := c.FS
		a.FS, b.FS, c.FS = originalA, originalB, originalC
		live("real")
		c.FS = moved
		w.Net.Heal()
		b.Restart()
		c.Restart()
		time.Sleep(20 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(b), w.rows(c))
		}
	})
}
