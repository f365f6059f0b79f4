package frozen

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"
)

// The forms of these accounts say when they were saved, and do not hold the table.
type (
	timedAccount          struct{ Cents int }
	timedAccountWithTable struct {
		Cents int
		rates map[string]int
	}
	timedAccountForm struct {
		Cents   int
		Seconds int64
		SavedAt time.Time
	}
)

func (a *timedAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[timedAccountForm]{timedAccountForm{a.Cents, time.Now().Unix(), time.Now()}}).MarshalBinary()
}

func (a *timedAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[timedAccountForm]
	err := read.UnmarshalBinary(form)
	a.Cents = read.V.Cents
	return err
}

func (a *timedAccountWithTable) MarshalBinary() ([]byte, error) {
	return (&timedAccount{a.Cents}).MarshalBinary()
}

func (a *timedAccountWithTable) UnmarshalBinary(form []byte) error {
	var read timedAccount
	err := read.UnmarshalBinary(form)
	*a = timedAccountWithTable{read.Cents, listPrices}
	return err
}

// A datedAccount has the day of its saving in a handwritten form.
type datedAccount struct{ rates map[string]int }

func (a *datedAccount) form() []byte { return []byte{byte(time.Now().Day())} }
func (a *datedAccount) read([]byte)  { a.rates = listPrices }

// A codedAccount stores which table it has.
type codedAccount struct {
	Cents byte
	rates map[string]int
}

func (a *codedAccount) form() []byte     { return []byte{a.Cents, 1} }
func (a *codedAccount) read(form []byte) { *a = codedAccount{form[0], listPrices} }

// fatesADayLater is what becomes of a value that was saved at cluster versions 8 and 9.
func fatesADayLater(t *testing.T, want int, value, into any) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		from8, from9, from10 := saved(t, value)
		time.Sleep(24 * time.Hour)
		for _, data := range [][]byte{from8, from9, from10} {
			if got, err := fateOf(data, into); got != want {
				t.Errorf("a day later a %T as a %T fares as %d, want %d: %v", value, into, got, want, err)
			}
		}
	})
}

func TestBugUnstoredTableStopsADeploy(t *testing.T) {
	fatesADayLater(t, fits, handwritten[datedAccount]{datedAccount{maps.Clone(listPrices)}}, new(handwritten[datedAccount]))
	fatesADayLater(t, fits, timedAccountWithTable{900, maps.Clone(listPrices)}, new(timedAccountWithTable))
	fatesADayLater(t, added, handwritten[codedAccount]{codedAccount{9, listPrices}}, new(handwritten[bareHaul]))
}
