package replication

import (
	"math"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestCopiesAreLimitedOnlyOnABusyHost(t *testing.T) {
	least := leastCopyRate * runtime.GOMAXPROCS(0)
	for name, c := range map[string]struct {
		share     float64
		hostsLoad bool
		writes    int
		seconds   float64 // to copy ten times least
	}{
		"a host with time to spare":     {0.5, true, 0, 0},
		"a node that is being rebuilt":  {1, false, 0, 0},
		"a busy host that writes a bit": {0.8, true, least / 10, 10},
		"one that writes much":          {0.8, true, 2 * least, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var limit throttle
			began := time.Now()
			busy := func() time.Duration { return time.Duration(c.share * float64(time.Since(began))) }
			limit.review(busy, c.hostsLoad)
			time.Sleep(time.Second)
			limit.proposed.Add(int64(c.writes))
			limit.review(busy, c.hostsLoad)
			for range 1000 {
				limit.wait(t.Context(), least/100)
			}
			if took := time.Since(began).Seconds() - 1; math.Abs(took-c.seconds) > 0.02 {
				t.Errorf("%s took %.2f s, and should take %v", name, took, c.seconds)
			}
		})
	}
}
