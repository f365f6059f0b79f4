//go:build openbugs

package calls_test

import "testing"

// The backup is the same whether the lost turns took one beat or none. The bank answers the sum as it did that beat.
func TestBugRestoreRegroupsASumOfBeats(t *testing.T) {
	inShop(t, func(s *shop) {
		s.regroupBeats(1)
		s.release()
		s.wantTaken(3)
	})
}
