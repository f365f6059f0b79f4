package runs

import (
	"maps"
	"slices"
	"testing"
)

// Filters and indexes are all that a prefetch reads itself. It leaves a Get one read, of the block that it has asked for.
func TestPrefetchLeavesAGetOnlyItsBlock(t *testing.T) {
	r, d := newRig(t, 1<<20, rows{}), newDraws()
	for range 3 {
		r.commit(Change{}, d.fresh(1000, 80))
	}
	for _, key := range slices.Sorted(maps.Keys(r.want))[1000:1020] {
		r = r.restarted(r.files)
		m := r.now()
		m.Prefetch([]byte(key), false)
		m.Prefetch([]byte(key), true)
		before := r.reads.Load()
		if wrong, err := m.checkGet(key); wrong != nil || err != nil {
			t.Fatal(wrong, err)
		}
		if reads := r.reads.Load() - before; reads != 1 {
			t.Errorf("%q took %d reads after its prefetch", key, reads)
		}
		m.Release()
	}
}
