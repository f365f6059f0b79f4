//go:build openbugs

package host_test

import (
	"testing"
	"time"
)

// The message for three beats is a repeat and nothing else, so the operator skips it. But by
// then the fourth beat's has been dropped, since it equals the first's.
func TestBugSkippedSumOfBeatsLosesLaterOnes(t *testing.T) {
	afterLostBeats(t, true, func(s *shards) {
		time.Sleep(meterInterval + meterInterval/2)
		s.Must(s.unpark(s.wantParked(1)[0], true).err)
		time.Sleep(time.Second)
	})
}
