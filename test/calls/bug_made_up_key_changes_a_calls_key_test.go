//go:build openbugs

package calls_test

import "testing"

func TestBugMadeUpKeyChangesACallsKey(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		lose := mark(s)
		s.order("1", order{Cents: 900, ByStranger: true})
		lose()
		s.order("1", order{Cents: 900, ByStranger: true})
		s.release()
		s.wantTaken(900)
	})
}
