package env

import (
	"testing"
	"time"
)

func TestThreadsThatWaitForEachOtherAreNotCounted(t *testing.T) {
	const ran, waited = 300 * time.Millisecond, time.Second
	for _, c := range []struct {
		threads, cores int
		want           time.Duration
	}{
		{1, 1, waited},
		{2, 5, waited},
		{4, 2, waited - ran},
		{4, 1, waited - 3*ran},
	} {
		if got := waitedForOthers(ran, waited, c.threads, c.cores); got != c.want {
			t.Errorf("%d threads on %d cores waited %v for others; want %v", c.threads, c.cores, got, c.want)
		}
	}
}
