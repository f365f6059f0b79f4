package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// Since the snapshots b has run only among the originals, and c only among the copies. Neither has made a stamp where the
// other could learn of it, so it does not help to pass on the followers' stamps. Only a could tell, by the one that c has of its copy.
func TestBugRunningCopyNeverMetTheFollower(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.set(w.Prefer(a, rig.Shard), 0, []byte("before"))
		w.each((*rig.Node).Crash)
		live := func(follower *rig.Node, value string) {
			a.Restart()
			follower.Restart()
			w.set(w.Prefer(a, rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			a.Crash()
			follower.Crash()
		}
		original := copyOfDisk(a)
		live(c, "staging")
		a.FS = original
		live(b, "real")
		b.Restart()
		c.Restart()
		time.Sleep(20 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(b), w.rows(c))
		}
	})
}
