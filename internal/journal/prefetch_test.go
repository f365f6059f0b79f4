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
	}{{100, false}, {1, true}, {16, true}, {100, false}, {16, true}} {
		for i := range 1000 {
			if i%c.slowEvery == 0 {
				s.coldness.note(time.Millisecond)
			} else {
				s.coldness.note(5 * time.Microsecond)
			}
		}
		if s.Cold() != c.cold {
			t.Errorf("with one slow read in %d, cold is %v", c.slowEvery, s.Cold())
		}
	}
}
