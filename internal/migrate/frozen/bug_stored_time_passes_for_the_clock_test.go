package frozen

import "testing"

// A paidAccount's form is a timedAccount's, but says when it was paid, and not when it was saved.
type paidAccount struct {
	Cents  int
	PaidAt int64 `json:"-"`
}

func (a *paidAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[timedAccountForm]{timedAccountForm{Cents: a.Cents, Seconds: a.PaidAt}}).MarshalBinary()
}

func (a *paidAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[timedAccountForm]
	err := read.UnmarshalBinary(form)
	*a = paidAccount{read.V.Cents, read.V.Seconds}
	return err
}

func TestBugStoredTimePassesForTheClock(t *testing.T) {
	fatesADayLater(t, added, paidAccount{900, 915_000_000}, new(timedAccount))
}
