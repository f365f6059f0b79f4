package replication_test

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The shard splits in the history that is given up, and again after the vouch. The lower half's log is soon
// truncated, so a snapshot mends that on the node that returns, and only the upper half can tell.
func TestBugSplitAfterAVouchForks(t *testing.T) {
	const upper, at = rig.Shard + 1, ident.Slice(2000)
	for name, afterSplit := range map[string]int{"written to": 3, "just born": 0} {
		t.Run(name, func(t *testing.T) {
			config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 2 << 10 }}
			inWorld(t, config, func(t *testing.T, w *world) {
				first, newer := w.Nodes[0], w.Nodes[2]
				copies := w.copyAll()
				w.write(1, at+100, "given up")
				w.Must(w.Prefer(first, rig.Shard).Split(t.Context(), at, upper))
				if afterSplit == 0 { // it applies the split, and hears nothing of the upper half
					w.Await("the split", func() bool { return len(newer.Store.Replicas()) == len(first.Store.Replicas()) })
					w.Isolate(newer)
				}
				for i := range afterSplit {
					w.set(w.Prefer(first, upper), at+200+ident.Slice(i), []byte("given up"))
				}
				w.write(0, 0, "")
				newer.Crash()
				w.Net.Heal()

				w.putBack(copies[:2])
				w.write(1, at+1, "since")
				w.Must(w.Prefer(first, rig.Shard).Split(t.Context(), at, upper))
				for i := range 3 {
					w.set(w.Prefer(first, upper), at+2+ident.Slice(i), []byte("since"))
				}
				w.write(200, 1, "since")
				newer.Restart()
				w.givesWay(newer, w.Nodes[:2]...)
				if err := newer.Disk.Err(); strings.Contains(err.Error(), "in some other way") {
					t.Errorf("only the logs' sums showed it, and not the vouch: %v", err)
				}
			})
		})
	}
}
