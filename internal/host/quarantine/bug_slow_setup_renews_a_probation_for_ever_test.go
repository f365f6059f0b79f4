package quarantine

import (
	"testing"
	"testing/synctest"
	"time"
)

// After four kills a busy actor waits for one sandbox to start, and not for a new one with each message.
func TestBugSlowSetupRenewsAProbationForEver(t *testing.T) {
	for _, setUp := range []time.Duration{8 * time.Second, 14 * time.Second, 19 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			q, began := slowToStart(t, setUp, false, diedAt(call(1)), diedAt(call(2)), diedAt(call(3)), diedAt(call(4))), time.Now()
			for number := uint64(5); !unrehearsed(t, q, call(number)); number++ {
				if time.Since(began) > setUp+probation+time.Second {
					t.Fatalf("with a set-up of %v, the handler is still rehearsed after %v", setUp, time.Since(began))
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

// Each call of a trickle finds that the last one's sandbox has been retired.
func TestRareCallsEndAProbationThoughTheSetUpIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := slowToStart(t, 8*time.Second, false, diedAt(call(1)), diedAt(call(2)), diedAt(call(3)), diedAt(call(4)))
		for number := uint64(5); !unrehearsed(t, q, call(number)); number++ {
			if number > 6 {
				t.Fatal("a third call has been rehearsed")
			}
			time.Sleep(30 * time.Second)
		}
	})
}
