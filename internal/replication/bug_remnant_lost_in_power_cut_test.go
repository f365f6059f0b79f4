package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A large snapshot of a split's lower half makes the upper half's rows a remnant. The row that says so must be as durable
// as the snapshot, or a forced recovery of the upper half would start empty beside its rows.
func TestBugRemnantLostInPowerCut(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}
	inBothStores(t, config, func(t *testing.T, w *world) {
		const middle, upper = ident.Slices / 2, rig.Shard + 1
		first, sleeper := w.Nodes[0], w.Nodes[2]
		l := w.Prefer(first, rig.Shard)
		w.set(l, middle, []byte("kept"))
		w.converge(sleeper)
		time.Sleep(time.Second)
		w.set(l, 0, []byte("syncs what was applied"))
		time.Sleep(time.Second)
		sleeper.Crash()

		w.Must(l.Split(t.Context(), middle, upper))
		l = w.Prefer(first, rig.Shard)
		for i := range 32 {
			w.set(l, ident.Slice(i), make([]byte, 128<<10))
		}
		time.Sleep(2 * time.Second)
		for _, n := range w.Nodes[:2] { // the upper half loses its other replicas
			w.Must(n.Store.Drop(upper, ident.Range{Start: middle, End: ident.Slices}, 10))
		}

		sleeper.Restart()
		sleeper.DelaySyncs(20 * time.Millisecond)
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			if remnants, _ := sleeper.Store.Remnants(); len(remnants) > 0 {
				break // written, and not yet synced
			} else if time.Since(began) > time.Minute {
				t.Fatal("the story failed: no snapshot came")
			}
		}
		sleeper.Crash()
		sleeper.DelaySyncs(0)
		sleeper.Restart()
		time.Sleep(10 * time.Second)

		w.Must(sleeper.Store.Recover(upper, ident.Range{Start: middle, End: ident.Slices}, 20, 1))
		time.Sleep(time.Second)
		if got := w.rows(sleeper)[string(w.cells.key(middle))]; got != "kept" {
			t.Errorf("the upper half was recovered with %q in place of its committed row", got)
		}
	})
}
