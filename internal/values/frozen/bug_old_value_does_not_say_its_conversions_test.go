//go:build openbugs

package frozen_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/values/frozen"
)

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
	if converted, err := frozen.EncodeAsVersion(7, &gross{1}, false, []reflect.Type{reflect.TypeFor[flagged]()}); err != nil || !bytes.Equal(converted, d.item) {
		t.Fatalf("the two pasts differ: %q and %q, %v", d.item, converted, err)
	}
	read, err := get[gross](d, actor.Convert(func(old flagged) (gross, error) { return gross{old.Weight + 2200}, nil }))
	if err == nil && read.Weight != 2201 {
		t.Errorf("a net weight is misread as the gross weight %d", read.Weight)
	}
}
