package actor_test

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// earlyGrade and lateGrade have one shape, and the second has a name that the first lacks.
type (
	earlyGrade int
	lateGrade  int
)

func (earlyGrade) MarshalText() ([]byte, error) { return []byte("standard"), nil }
func (lateGrade) MarshalText() ([]byte, error)  { return []byte("express"), nil }
func (*lateGrade) UnmarshalText([]byte) error   { return nil }

func (*earlyGrade) UnmarshalText(text []byte) error {
	if string(text) != "standard" {
		return errors.New("no such grade")
	}
	return nil
}

func TestBugEndDeletesUnjudgedItems(t *testing.T) {
	d := &depot{t: t, old: true}
	fill(d, bill{9})
	wantNoError(t, "putting", d.turn(func(t *actor.Turn[Vault]) { paidBills.Put(t, "last", paidBill{9, 5}) }, actor.Holds(paidBills)))
	if d.turn((*actor.Turn[Vault]).End, actor.Holds(bills)) == nil {
		t.Error("an item with a later release's field was deleted unread")
	}
	d.old = false
	fill(d, bill{9})
	wantNewer(t, "the only item without a stamp", d.turn((*actor.Turn[Vault]).End, actor.Holds(bills)))

	if endAfterLast(t, earlyGrade(0), lateGrade(0)) == nil {
		t.Error("an item with a later release's name was deleted unread")
	}
	wantNoError(t, "the same names", endAfterLast(t, earlyGrade(0), earlyGrade(0)))
	type quotedBill struct {
		Cents int `json:",string"`
	}
	wantNoError(t, "quotes, which are only for clients", endAfterLast(t, bill{9}, quotedBill{9}))
}
