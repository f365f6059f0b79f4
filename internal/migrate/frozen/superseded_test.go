package frozen_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

func TestOldConvertedValueWaitsForAReleaseFromBeforeItsConversion(t *testing.T) {
	type (
		optional struct{ Cents *int } // nil is all
		plain    struct{ Cents int }  // -1 is
	)
	d := &depot{t: t, stamp: true}
	put(d, plain{-1}, actor.Convert(func(optional) (plain, error) { return plain{-1}, nil }))
	if read, err := get[optional](d); err == nil && read.Cents != nil {
		t.Errorf("a refund of all is misread as %d", *read.Cents)
	}
}
