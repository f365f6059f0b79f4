package frozen_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
	"github.com/keelhaul/keelhaul/test/must"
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

func TestOldValueIsReadUnlessAFoldPutsItInDoubt(t *testing.T) {
	type (
		flagged struct {
			Weight int
			Gross  bool
		}
		gross    struct{ Weight int }
		declared flagged
		renamed  struct{ Kilos int }
	)
	actor.SameMeaning[declared, gross]()
	fold := actor.Convert(func(old flagged) (gross, error) { return gross{old.Weight + 2200}, nil })
	for _, c := range []struct {
		name       string
		version    int
		conversion actor.Conversion
		waits      bool
	}{
		{"a stamp without conversions", 7, fold, true},
		{"a stamp that lists it", 8, fold, false},
		{"a fold that leaves it as it is", 7, actor.Convert(func(old flagged) (gross, error) { return gross{old.Weight}, nil }), false},
		{"a declared fold", 7, actor.Convert(func(declared) (gross, error) { return gross{}, nil }), false},
		{"a rename", 7, actor.Convert(func(renamed) (gross, error) { return gross{}, nil }), false},
	} {
		d := &depot{t: t, stamp: true}
		put(d, gross{1})
		d.item = must.Get(frozen.EncodeAsVersion(c.version, &gross{1}, false, []reflect.Type{reflect.TypeFor[flagged]()}))
		if read, err := get[gross](d, c.conversion); c.waits != strings.Contains(fmt.Sprint(err), "actor.SameMeaning") || !c.waits && read.Weight != 1 {
			t.Errorf("%s gives %v, %v", c.name, read, err)
		}
	}
}
