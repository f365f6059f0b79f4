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

func TestStolenTimeCountsByTheProcessesPartOfTheWork(t *testing.T) {
	const s = time.Second
	var m stealMeter
	for _, c := range []struct {
		when                    string
		ran, busy, stolen, want time.Duration
	}{
		{"before it ran", 0, 100 * s, 50 * s, 0},
		{"alone on its machine", 8 * s, 108 * s, 54 * s, 4 * s},
		{"with a quarter of the work", 10 * s, 116 * s, 58 * s, 5 * s},
		{"kept to fewer processors", 11 * s, 60 * s, 30 * s, 5 * s},
	} {
		if got := m.read(c.ran, processorTimes{busy: c.busy, stolen: c.stolen}); got != c.want {
			t.Errorf("%s it has lost %v, want %v", c.when, got, c.want)
		}
	}
}
