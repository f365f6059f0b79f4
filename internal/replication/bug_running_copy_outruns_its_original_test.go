package replication_test

import (
	"maps"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// Before it rebooted, the copy made more syncs than its original ever did, and its peers fewer than theirs.
// So every disk owns to every number that was heard of it. They must not go on together.
func TestBugRunningCopyOutrunsItsOriginal(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, c := w.Nodes[0], w.Nodes[2]
		w.staging(200, func(*rig.Node) {})
		w.each((*rig.Node).Restart)
		time.Sleep(5 * time.Second)
		if a.Disk.Err() == nil && c.Disk.Err() == nil && !maps.Equal(w.rows(a), w.rows(c)) {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(a), w.rows(c))
		}
	})
}
