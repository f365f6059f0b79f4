package actortest_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

// failureOf returns what a test fails with.
func failureOf(t *testing.T, test func(testing.TB)) string {
	inner := &lastWords{TB: t}
	var running sync.WaitGroup
	running.Go(func() { test(inner) })
	running.Wait()
	return inner.words
}

func provideBank[Q any](w *actortest.World, earlier ...actor.Conversion) {
	w.Provide(actor.Service[Q, int]("bank").Provide(func(context.Context, string, Q) (int, error) { return 1, nil }, actor.Limits{}, earlier...))
}

func TestProviderIsJudgedAsOnACluster(t *testing.T) {
	type (
		debit   struct{ Cents int }
		noted   struct{ Cents, Note int }
		renamed struct{ Amount int }
	)
	convert := actor.Convert(func(old debit) (renamed, error) { return renamed{old.Cents}, nil })
	for name, c := range map[string]struct {
		next    func(*actortest.World)
		refused bool
	}{
		"an added field":     {func(w *actortest.World) { provideBank[noted](w) }, false},
		"a rename":           {func(w *actortest.World) { provideBank[renamed](w) }, true},
		"a converted rename": {func(w *actortest.World) { provideBank[renamed](w, convert) }, false},
	} {
		failure := failureOf(t, func(t testing.TB) {
			w := actortest.New(t, reefers)
			provideBank[debit](w)
			w.Deploy(reefers)
			c.next(w)
		})
		if (failure != "") != c.refused || c.refused && !strings.Contains(failure, "service:bank/request") {
			t.Errorf("%s fails with %q", name, failure)
		}
	}
}

// grade has no name for 0.
type grade int

func (g grade) MarshalText() ([]byte, error) {
	if g != 1 {
		return nil, errors.New("no such grade")
	}
	return []byte("prime"), nil
}

func (g *grade) UnmarshalText([]byte) error { *g = 1; return nil }

// keep makes a zero V the state, or an item.
type keep[V any] struct{ Item bool }

type holder[V any] struct{ Held []V }

func (m keep[V]) Apply(t *actor.Turn[holder[V]]) error {
	if m.Item {
		actor.Collection[holder[V], string, V]("items").Put(t, "a", *new(V))
	} else {
		t.State.Held = make([]V, 1)
	}
	return nil
}

func failureToKeep[V any](t *testing.T, item bool) string {
	return failureOf(t, func(t testing.TB) {
		w := actortest.New(t, actor.Define("holder", actor.On[keep[V]]("keep"), actor.Holds(actor.Collection[holder[V], string, V]("items"))))
		_ = actortest.Send(w, "a", keep[V]{item})
	})
}

func TestZeroThatReadersCouldNotBeGivenIsNotSaved(t *testing.T) {
	type (
		shown   struct{ Grade grade }
		omitted struct {
			Grade grade `json:",omitempty"`
		}
		listed struct {
			Grades [1]grade `json:",omitempty"`
		}
	)
	for _, item := range []bool{false, true} {
		for _, failure := range []string{failureToKeep[shown](t, item), failureToKeep[listed](t, item)} {
			if !strings.Contains(failure, "readers could not be given it") {
				t.Errorf("as an item: %v: it fails with %q", item, failure)
			}
		}
		if failure := failureToKeep[omitted](t, item); failure != "" {
			t.Errorf("as an item: %v: an omitted one fails with %q", item, failure)
		}
	}
}
