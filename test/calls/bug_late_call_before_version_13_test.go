//go:build openbugs

package calls_test

import (
	"testing"
	"time"
)

// A table of version 12 has no place for unsettled books, and a timer none for the mark of later work.
func TestBugLateCallBeforeVersion13(t *testing.T) {
	inShopAt(t, 12, func(s *shop) {
		late := order{Cents: 900, ByStranger: true, After: time.Minute}
		lose := byRecovery(s)
		s.order("1", late)
		time.Sleep(2 * time.Minute)
		lose()
		s.order("1", late)
		s.release()
		time.Sleep(2 * time.Minute)
		s.wantTaken(900)
	})
}
