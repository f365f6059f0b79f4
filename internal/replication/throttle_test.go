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
		share                 float64
		overloaded, hostsLoad bool
		writes                int
		seconds               float64 // to copy ten times least
	}{
		"a host with time to spare":     {0.5, false, true, 0, 0},
		"a node that is being rebuilt":  {1, false, false, 0, 0},
		"a busy host that writes a bit": {0.8, false, true, least / 10, 10},
		"a robbed host":                 {0.5, true, true, 0, 10},
		"one that writes much":          {0.8, false, true, 2 * least, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var limit throttle
			began := time.Now()
			var use pressure
			review := func() {
				use.note(time.Now(), time.Duration(c.share*float64(time.Since(began))), c.overloaded)
				limit.review(use.pressed, c.hostsLoad)
			}
			review()
			time.Sleep(time.Second)
			limit.proposed.Add(int64(c.writes))
			review()
			for range 1000 {
				limit.wait(t.Context(), least/100)
			}
			if took := time.Since(began).Seconds() - 1; math.Abs(took-c.seconds) > 0.02 {
				t.Errorf("%s took %.2f s, and should take %v", name, took, c.seconds)
			}
		})
	}
}
