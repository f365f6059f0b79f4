package frozen_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Three releases of an item.
type (
	bareInvoice  struct{ Number string }
	centsInvoice struct {
		Number   string
		FeeCents int
	}
	feeInvoice struct{ Number, Fee string }
)

var (
	fromCents = actor.Convert(func(old centsInvoice) (feeInvoice, error) { return feeInvoice{old.Number, "0 EUR"}, nil })
	fromBare  = actor.Convert(func(old bareInvoice) (feeInvoice, error) { return feeInvoice{old.Number, "none"}, nil })
)

func TestConvertFromTheWritersTypeSettlesATie(t *testing.T) {
	for _, stamp := range []bool{true, false} {
		for _, earlier := range [][]actor.Conversion{{fromBare, fromCents}, {fromCents, fromBare}} {
			d := &depot{t: t, stamp: stamp}
			want := func(fee string) {
				t.Helper()
				if got, err := get[feeInvoice](d, earlier...); err != nil || got != (feeInvoice{"812", fee}) {
					t.Errorf("with a stamp %v: got %v, %v, and want the fee %q", stamp, got, err, fee)
				}
			}
			put(d, bareInvoice{"812"})
			want("none")
			put(d, centsInvoice{Number: "812"})
			want("0 EUR")
			put(d, feeInvoice{Number: "812"}, earlier...)
			want("")
		}
	}
}

// Here the bare type came second, before stamps named its Convert, and its successor has only gained a field.
func TestValueBetweenTwoFormsIsNotTakenForTheEarlier(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, bareInvoice{"812"})
	if got, err := get[feeInvoice](d, fromCents); err == nil && got.Fee != "" {
		t.Errorf("it was converted a second time, to %v", got)
	}
}

func TestStampChoosesTheForm(t *testing.T) {
	type (
		looseLabel struct{ To map[string]string }
		label      struct{ To struct{ City string } }
		flatLabel  struct{ To struct{ City, Flat string } }
		permitV1   struct {
			Blocked bool `json:",omitempty"`
		}
		permit struct {
			Allowed bool `json:",omitempty"`
		}
	)
	d := &depot{t: t, stamp: true}
	kept := actor.Convert(func(old looseLabel) (l label, _ error) {
		l.To.City = old.To["City"]
		return l, nil
	})
	put(d, flatLabel{struct{ City, Flat string }{"Oslo", "4B"}})
	_, err := get[label](d, kept)
	wantNewer(t, "a new field", err)

	put(d, looseLabel{map[string]string{"City": "Oslo", "Flat": "4B"}})
	if l, err := get[label](d, kept); err != nil || l.To.City != "Oslo" {
		t.Errorf("a map with the same JSON is read as %+v, %v", l, err)
	}

	put(d, permitV1{})
	if p, err := get[permit](d, actor.Convert(func(old permitV1) (permit, error) { return permit{!old.Blocked}, nil })); err != nil || !p.Allowed {
		t.Errorf("a value whose JSON is that of either form is read as %+v, %v", p, err)
	}
}
