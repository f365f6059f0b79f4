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

// The cluster has never run the second release. One that had deleted the Convert, and renamed the gross weight for its clients, would have the very same types.
func TestBugReleaseThatMeansAnotherThingIsToldApart(t *testing.T) {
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
	w := actortest.New(t, scalesOf[gross](actor.Convert(func(old flagged) (gross, error) { return gross{old.Weight + tare}, nil })))
	if err := actortest.Send(w, key, putLoad[gross]{gross{tare + 1}}); err != nil {
		t.Fatal(err)
	}
	w.Deploy(scalesOf[net]())
	if got := actortest.Items(w, key, actor.Collection[scales, string, net]("loads"))["a"]; got.Weight != 1 {
		t.Errorf("a gross weight is misread as the net weight %d", got.Weight)
	}
}
