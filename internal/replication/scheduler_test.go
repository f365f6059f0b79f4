package replication

import (
	"testing"
	"time"
)

func TestRoundsGrowWithTheLoadAndInProportionToACommit(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		load         float64
		commit, want time.Duration
	}{
		{0.9, 50 * ms, 0},
		{1, 3 * ms, 2 * ms},
		{2, 7 * ms, 4 * ms},
		{1, 8 * ms, 8 * ms},
		{4, 4 * ms, 8 * ms},
		{100, 50 * ms, 8 * ms},
		{100, 3 * ms, 4 * ms},
		{100, ms, 2 * ms},
	} {
		if got := roundFor(c.load, c.commit); got != c.want {
			t.Errorf("%v times the busy rate, with commits of %v: rounds of %v, want %v", c.load, c.commit, got, c.want)
		}
	}
}
