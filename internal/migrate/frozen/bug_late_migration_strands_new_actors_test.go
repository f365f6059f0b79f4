package frozen_test

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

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
