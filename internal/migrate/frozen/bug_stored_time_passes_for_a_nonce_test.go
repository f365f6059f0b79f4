package frozen

import "testing"

// A tickingAccount's clock is so fine that it differs between any two writings.
type tickingAccount struct{ Cents int }

var ticks int64 = 946_000_000

func (a *tickingAccount) MarshalBinary() ([]byte, error) {
	ticks++
	return (&paidAccount{a.Cents, ticks}).MarshalBinary()
}

func (a *tickingAccount) UnmarshalBinary(form []byte) error {
	return (*timedAccount)(a).UnmarshalBinary(form)
}

func TestBugStoredTimePassesForANonce(t *testing.T) {
	if got, _ := checkedFate(t, paidAccount{900, 915_000_000}, new(tickingAccount)); got == fits {
		t.Error("an old host replaces a stored time")
	}
}
