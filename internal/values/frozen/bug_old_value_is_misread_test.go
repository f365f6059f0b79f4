//go:build openbugs

package frozen_test

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// sizeInArray is an array with a text, and an enum within it.
type sizeInArray[N interface{ names() []string }] [1]ranked[N]

func (s sizeInArray[N]) MarshalText() ([]byte, error)     { return s[0].MarshalText() }
func (s *sizeInArray[N]) UnmarshalText(text []byte) error { return s[0].UnmarshalText(text) }

func TestBugOmittedZeroOfAnArrayKeepsItsText(t *testing.T) {
	view, err := viewOfOld[struct{ V sizeInArray[from10ft] }](t, 10, new(zeroOmitted[sizeInArray[from20ft]]))
	if err == nil && !strings.Contains(view, "20ft") {
		t.Errorf("20ft is misread as %s", view)
	}
}

func TestBugOldConvertedValueWaitsForAReleaseFromBeforeItsConversion(t *testing.T) {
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

func TestBugOldValueFromBeforeAFoldedFieldDoesNotSkipItsConversion(t *testing.T) {
	type (
		net     struct{ Weight int }
		flagged struct {
			Weight int
			Gross  bool
		}
		gross net
	)
	d := &depot{t: t, stamp: true}
	put(d, net{1})
	read, err := get[gross](d, actor.Convert(func(old flagged) (gross, error) { return gross{old.Weight + 2200}, nil }))
	if err == nil && read.Weight != 2201 {
		t.Errorf("a net weight is misread as the gross weight %d", read.Weight)
	}
}
