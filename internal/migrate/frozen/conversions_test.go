package frozen_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
	"github.com/keelhaul/keelhaul/test/must"
)

// Two types with methods, which have one shape and do not read each other's text.
type (
	euros int64
	marks int64
)

func (e euros) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "EUR %d", int64(e)), nil }
func (m marks) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "DEM %d", int64(m)), nil }

func (e *euros) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "EUR %d", (*int64)(e))
	return err
}

func (m *marks) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "DEM %d", (*int64)(m))
	return err
}

type (
	roadFee[Amount, Axles any] struct {
		Amount Amount
		Axles  Axles
	}
	notedFee struct {
		Amount euros
		Axles  int
		Note   string `json:",omitzero"`
	}
)

func TestBugAddedFieldSendsValuesToOldConvert(t *testing.T) {
	t.Run("from a number", afterRetypeFrom[int64])
	t.Run("from a type with methods", afterRetypeFrom[marks])
}

// afterRetypeFrom has a first release with some Amount, a second with euros, and two third ones with changes that are free.
func afterRetypeFrom[Amount ~int64](t *testing.T) {
	type first = roadFee[Amount, int]
	d := &depot{t: t, stamp: true}
	for _, save := range []func(){
		func() { put(d, first{10, 2}) },
		func() {
			put(d, roadFee[euros, int]{5, 2}, actor.Convert(func(first) (roadFee[euros, int], error) { return roadFee[euros, int]{}, nil }))
		},
	} {
		save()
		noted, err := get[notedFee](d, actor.Convert(func(old first) (notedFee, error) {
			return notedFee{Amount: euros(old.Amount / 2), Axles: old.Axles}, nil
		}))
		if err != nil || noted != (notedFee{Amount: 5, Axles: 2}) {
			t.Errorf("with a new field it is read as %+v, %v", noted, err)
		}
		pointed, err := get[roadFee[euros, *int]](d, actor.Convert(func(old first) (roadFee[euros, *int], error) {
			return roadFee[euros, *int]{euros(old.Amount / 2), &old.Axles}, nil
		}))
		if err != nil || pointed.Amount != 5 {
			t.Errorf("with a pointer it is read as %+v, %v", pointed, err)
		}
	}
}

func TestStampStillChoosesAFormBesideMethods(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, roadFee[euros, *int]{5, new(2)})
	read, err := get[roadFee[euros, int]](d, actor.Convert(func(old roadFee[euros, *int]) (roadFee[euros, int], error) {
		return roadFee[euros, int]{old.Amount, *old.Axles + 1}, nil
	}))
	if err != nil || read.Axles != 3 {
		t.Errorf("it is read as %+v, %v", read, err)
	}
}

func TestBugAddedFieldStopsValuesBesideAConvert(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, bareInvoice{"812"}, actor.Convert(func(old centsInvoice) (bareInvoice, error) { return bareInvoice{old.Number}, nil }))
	if got, err := get[feeInvoice](d, fromCents); err != nil || got != (feeInvoice{Number: "812"}) {
		t.Errorf("after a field was added: %v, %v", got, err)
	}
}

func TestBugLateMigrationStrandsNewActors(t *testing.T) {
	type (
		first  struct{ Owed int }
		second struct{ OwedCents int }
		third  struct{ Owed, Paid int }
	)
	show := func(d actor.Definition, saved any) string {
		data, err := frozen.EncodeStateStamped(saved)
		wantNoError(t, "saving", err)
		shown, err := compile(t, d).View(app.State{Version: 1, Data: data})
		if err != nil {
			return err.Error()
		}
		return string(shown)
	}
	mended := actor.Define("gauge", actor.Migrate(1, func(old first) (second, error) { return second{100 * old.Owed}, nil }))
	back := actor.Define("gauge", actor.Migrate(1, func(old second) (first, error) { return first{old.OwedCents / 100}, nil }))
	later := actor.Define("gauge",
		actor.Migrate(1, func(old first) (third, error) { return third{Owed: old.Owed}, nil }),
		actor.Migrate(2, func(old second) (third, error) { return third{Owed: old.OwedCents / 100}, nil }))
	for _, saved := range []any{&first{9}, &second{900}} {
		got := show(mended, saved) + show(back, saved) + show(later, saved)
		if got != `{"OwedCents":900}{"Owed":9}{"Owed":9,"Paid":0}` {
			t.Errorf("%v is read as %s", saved, got)
		}
	}
	// Version 1 may have gained that field, so the state may still be owed its Migrate.
	if got := show(later, &third{9, 5}); !strings.Contains(got, "cannot read state of version 1") {
		t.Errorf("a Migrate was passed over: %s", got)
	}
	narrow := actor.Define("gauge", actor.Migrate(1, func(old struct{ Owed int8 }) (first, error) { return first{}, nil }))
	if got := show(narrow, &first{900}); !strings.Contains(got, "cannot read state of version 1") {
		t.Errorf("a Migrate was passed over for a widened number: %s", got)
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

func TestBugOpenRequestIsConvertedTwice(t *testing.T) {
	type (
		first struct {
			Status string
			Active bool `json:",omitempty"`
		}
		second struct{ Status string }
		third  struct{ Status, Holder string }
	)
	fold := actor.Convert(func(old first) (third, error) {
		return third{Status: map[bool]string{true: old.Status, false: "closed"}[old.Active]}, nil
	})
	try := func(request any, earlier ...actor.Conversion) string {
		echo := func(_ context.Context, _ string, r third) (string, error) { return r.Status, nil }
		services, err := actor.Services(actor.Service[third, string]("cards").Provide(echo, actor.Limits{}, earlier...))
		wantNoError(t, "providing", err)
		data, _ := frozen.EncodeStamped(request)
		result, err := services["cards"].Try(t.Context(), "key", data)
		if err != nil {
			return err.Error()
		}
		return string(result.Data)
	}
	asItIs := actor.Convert(func(old second) (third, error) { return third{Status: old.Status}, nil })
	for _, c := range [][2]string{
		{try(second{"open"}, fold), "add a Convert from the type that wrote it"},
		{try(second{"open"}, fold, asItIs), `"open"`},
		{try(first{Status: "open"}, fold), `"closed"`},
		{try(third{Status: "open"}, fold), `"open"`},
	} {
		if !strings.Contains(c[0], c[1]) {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}

// migrated shows a state that was saved as version 1.
func migrated[S any](t *testing.T, saved *S, migration actor.Part[S]) string {
	t.Helper()
	data, err := frozen.EncodeStateStamped(saved)
	wantNoError(t, "saving", err)
	shown, err := compile(t, actor.Define("gauge", migration)).View(app.State{Version: 1, Data: data})
	wantNoError(t, "reading", err)
	return string(shown)
}

type (
	checkedFee struct{ Fee int }
	frozenFee  checkedFee // with no methods
)

func (c *checkedFee) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*frozenFee)(c)) }

// The new type has the stored shape, and another meaning. The old one reads the state, though it differs from its writer.
func TestBugOwedMigrateIsPassedOver(t *testing.T) {
	type quoted struct {
		Fee int `json:",string"`
	}
	got := migrated(t, &checkedFee{9}, actor.Migrate(1, func(old frozenFee) (checkedFee, error) { return checkedFee{100 * old.Fee}, nil })) +
		migrated(t, &frozenFee{9}, actor.Migrate(1, func(old checkedFee) (frozenFee, error) { return frozenFee{100 * old.Fee}, nil })) +
		migrated(t, &quoted{9}, actor.Migrate(1, func(old struct{ Fee string }) (quoted, error) {
			fee, err := strconv.Atoi(old.Fee)
			return quoted{100 * fee}, err
		}))
	if got != `{"Fee":900}{"Fee":900}{"Fee":"900"}` {
		t.Errorf("got %s", got)
	}
}
