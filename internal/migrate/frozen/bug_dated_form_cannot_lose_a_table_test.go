//go:build openbugs

package frozen

import (
	"testing"
	"time"
)

// A bareDatedAccount is a datedAccount without its table.
type bareDatedAccount struct{}

func (*bareDatedAccount) form() []byte { return []byte{byte(time.Now().Day())} }
func (*bareDatedAccount) read([]byte)  {}

func TestBugDatedFormCannotLoseATable(t *testing.T) {
	fatesADayLater(t, fits, handwritten[datedAccount]{datedAccount{listPrices}}, new(handwritten[bareDatedAccount]))
}

// To the reader these are just like a paidAccount, whose time it would lose.
func TestBugTimedGobCannotLoseATable(t *testing.T) {
	fatesADayLater(t, fits, timedAccountWithTable{900, listPrices}, new(timedAccount))
}

type timedAccountWithCache struct {
	Cents int
	Gross int `json:"-"`
}

func (a *timedAccountWithCache) MarshalBinary() ([]byte, error) {
	return (&timedAccount{a.Cents}).MarshalBinary()
}

func (a *timedAccountWithCache) UnmarshalBinary(form []byte) error {
	var read timedAccount
	err := read.UnmarshalBinary(form)
	*a = timedAccountWithCache{read.Cents, 2 * read.Cents}
	return err
}

func TestBugTimedGobCannotLoseACache(t *testing.T) {
	fatesADayLater(t, fits, timedAccountWithCache{900, 1800}, new(timedAccount))
}
