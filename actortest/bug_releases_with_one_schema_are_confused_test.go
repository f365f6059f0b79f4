//go:build openbugs

package actortest_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

type (
	scales         struct{}
	putLoad[V any] struct{ Load V }
)

func (m putLoad[V]) Apply(t *actor.Turn[scales]) error {
	actor.Collection[scales, string, V]("loads").Put(t, "a", m.Load)
	return nil
}

func scalesOf[V any](earlier ...actor.Conversion) actor.Definition {
	return actor.Define("scales", actor.On[putLoad[V]]("put"), actor.Holds(actor.Collection[scales, string, V]("loads"), earlier...))
}

func TestBugReleasesWithOneSchemaAreToldApart(t *testing.T) {
	type (
		net     struct{ Weight int }
		flagged struct {
			Weight int
			Tared  bool
		}
		gross struct {
			Weight int `json:"gross" store:"Weight"`
		}
	)
	const key, tare = actor.Key[scales]("k"), 2200
	t.Run("a rollback over two releases", func(t *testing.T) {
		w := actortest.New(t, scalesOf[gross](actor.Convert(func(old flagged) (gross, error) { return gross{old.Weight + tare}, nil })))
		if err := actortest.Send(w, key, putLoad[gross]{gross{tare + 1}}); err != nil {
			t.Fatal(err)
		}
		w.Deploy(scalesOf[net]())
		if got := actortest.Items(w, key, actor.Collection[scales, string, net]("loads"))["a"]; got.Weight != 1 {
			t.Errorf("a gross weight is misread as the net weight %d", got.Weight)
		}
	})
	t.Run("a deleted conversion", func(t *testing.T) {
		w := actortest.New(t, scalesOf[net]())
		if err := actortest.Send(w, key, putLoad[net]{net{1}}); err != nil {
			t.Fatal(err)
		}
		w.Deploy(scalesOf[gross](actor.Convert(func(old net) (gross, error) { return gross{old.Weight + tare}, nil })))
		w.Deploy(scalesOf[gross]())
		if got := actortest.Items(w, key, actor.Collection[scales, string, gross]("loads"))["a"]; got.Weight != tare+1 {
			t.Errorf("a net weight is misread as the gross weight %d", got.Weight)
		}
	})
}
