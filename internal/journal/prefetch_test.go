package journal

import (
	"testing"
	"time"
)

func TestHeadsAreColdOnlyWhileManyReadsAreSlow(t *testing.T) {
	var s Activator
	for _, c := range []struct {
		slowEvery int
		cold      bool
	}{{100, false}, {1, true}, {3, true}, {100, false}, {3, true}, {8, false}} {
		const settling, reads = 5_000, 20_000
		prefetched := 0
		for i := range settling + reads {
			took := 5 * time.Microsecond
			if s.Cold() && i >= settling {
				prefetched++
			} else if !s.Cold() && i%c.slowEvery == 0 {
				took = time.Millisecond
			}
			s.coldness.note(took)
		}
		if c.cold && prefetched < reads*9/10 || !c.cold && prefetched > 0 {
			t.Errorf("with one slow read in %d, %d of %d were prefetched", c.slowEvery, prefetched, reads)
		}
	}
}
