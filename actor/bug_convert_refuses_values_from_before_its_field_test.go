package actor_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

func TestBugConvertRefusesValuesFromBeforeItsField(t *testing.T) {
	type (
		first  struct{ Number string }
		second struct {
			Number   string
			FeeCents int
		}
		third struct{ Number, Fee string }
	)
	fromSecond := actor.Convert(func(old second) (third, error) { return third{old.Number, "0 EUR"}, nil })
	fromFirst := actor.Convert(func(old first) (third, error) { return third{old.Number, "none"}, nil })
	for _, stamp := range []bool{true, false} {
		d := &depot{t: t, stamp: stamp}
		put(d, first{"812"})
		if got, err := get[third](d, fromSecond); stamp && got != (third{"812", "0 EUR"}) || !stamp && err == nil {
			t.Errorf("with a stamp %v: %v, %v", stamp, got, err)
		}
		if got, err := get[third](d, fromFirst, fromSecond); got != (third{"812", "none"}) {
			t.Errorf("with a stamp %v, and a conversion of its own: %v, %v", stamp, got, err)
		}
		put(d, third{Number: "812"}, fromFirst, fromSecond)
		if got, err := get[third](d, fromFirst, fromSecond); got != (third{Number: "812"}) {
			t.Errorf("with a stamp %v, a new value is read as %v, %v", stamp, got, err)
		}
	}
}
