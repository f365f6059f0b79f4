//go:build openbugs

package calls_test

import (
	"testing"
	"time"
)

// The table has one mark for unsettled books. The second loss has no lost call, so its books are soon settled,
// and with them those of the first, whose timer has yet to make its call again.
func TestBugSecondLossSettlesTheFirst(t *testing.T) {
	inShop(t, func(s *shop) {
		late := order{Cents: 900, ByStranger: true, After: 5 * time.Minute}
		lose := byRestore(s)
		s.order("1", late)
		time.Sleep(6 * time.Minute)
		lose()
		s.order("1", late)
		s.release()
		byRecovery(s)()
		s.release()
		s.settle()
		time.Sleep(6 * time.Minute)
		s.wantTaken(900)
	})
}
