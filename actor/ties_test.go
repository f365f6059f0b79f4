package actor_test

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
			d := &depot{t: t, old: !stamp}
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

func TestValueFromBeforeAFieldTakesTheEarliestForm(t *testing.T) {
	d := &depot{t: t}
	put(d, bareInvoice{"812"})
	if got, err := get[feeInvoice](d, fromCents); err != nil || got.Fee != "0 EUR" {
		t.Errorf("it is read as %v, %v", got, err)
	}
}

// The earlier form has changed too, with the type within it, and is still the one that the writer converted from.
func TestValueIsNotConvertedTwiceWhenAPartGainsAField(t *testing.T) {
	type (
		withCents[Payer any] struct {
			Payer Payer
			Cents int
		}
		without[Payer any] struct{ Payer Payer }
	)
	d := &depot{t: t}
	put(d, without[bill]{bill{9}}, actor.Convert(func(withCents[bill]) (without[bill], error) { return without[bill]{}, nil }))
	got, err := get[without[paidBill]](d, actor.Convert(func(withCents[paidBill]) (without[paidBill], error) { return without[paidBill]{}, nil }))
	if err != nil || got.Payer.Cents != 9 {
		t.Errorf("it is read as %v, %v", got, err)
	}
}

func TestSchemaChoosesTheForm(t *testing.T) {
	d := &depot{t: t}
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

	invert := actor.Convert(func(old permitV1) (permit, error) { return permit{!old.Blocked}, nil })
	put(d, permitV1{})
	if p, err := get[permit](d, invert); err != nil || !p.Allowed {
		t.Errorf("an old value whose JSON is that of either form is read as %+v, %v", p, err)
	}
	put(d, permit{}, invert)
	if p, err := get[permit](d, invert); err != nil || p.Allowed {
		t.Errorf("a new one is read as %+v, %v", p, err)
	}
}
