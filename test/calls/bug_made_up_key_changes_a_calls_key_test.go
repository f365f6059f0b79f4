//go:build openbugs

package calls_test

import (
	"testing"
	"time"
)

// The order is sent again under the hold, but its call is made only after the release, by an actor with a random key.
func TestBugMadeUpKeyChangesACallsKey(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		late := order{Cents: 900, ByStranger: true, After: time.Minute}
		lose := mark(s)
		s.order("1", late)
		time.Sleep(2 * time.Minute)
		lose()
		s.order("1", late)
		s.release()
		time.Sleep(2 * time.Minute)
		s.wantTaken(900)
	})
}
