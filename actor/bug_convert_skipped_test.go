package actor_test

// After a rename with a Convert, an old value is converted even if the renamed field was left out
// (omitempty) or null: it lacks a field that the new type always writes, and so is not of that type.

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

type (
	clientBook struct{}

	termsV1 struct {
		Name    string `json:"name"`
		Blocked bool   `json:"blocked,omitempty"`
		Limit   *int   `json:"limit"` // nil for none
	}
	termsV2 struct {
		Name    string `json:"name"`
		MayShip bool   `json:"may_ship"`
		Ceiling int    `json:"ceiling"` // -1 for none
	}
)

func convertTerms(old termsV1) (termsV2, error) {
	terms := termsV2{Name: old.Name, MayShip: !old.Blocked, Ceiling: -1}
	if old.Limit != nil {
		terms.Ceiling = *old.Limit
	}
	return terms, nil
}

const (
	termsBefore actor.Collection[clientBook, string, termsV1] = "terms"
	termsAfter  actor.Collection[clientBook, string, termsV2] = "terms"
)

type agreeTerms struct{ Terms termsV1 }

func (m agreeTerms) Apply(t *actor.Turn[clientBook]) error {
	termsBefore.Put(t, m.Terms.Name, m.Terms)
	return nil
}

func TestBugConvertSkipped(t *testing.T) {
	const book actor.Key[clientBook] = "b"
	w := actortest.New(t, actor.Define("book", actor.On[agreeTerms]("agree"), actor.Holds(termsBefore)))
	stored := []termsV1{{Name: "limited", Limit: new(900)}, {Name: "blocked", Blocked: true}, {Name: "in good standing"}}
	for _, terms := range stored {
		if err := actortest.Send(w, book, agreeTerms{terms}); err != nil {
			t.Fatal(err)
		}
	}
	w.Advance(time.Hour)

	next := actor.Define("book", actor.Holds(termsAfter, actor.Convert(convertTerms)))
	if _, err := actor.Registry(next); err != nil {
		t.Fatalf("the conversion is refused at start-up: %v", err)
	}
	w.Deploy(next)
	items := actortest.Items(w, book, termsAfter)
	for _, old := range stored {
		if want, _ := convertTerms(old); items[old.Name] != want {
			t.Errorf("the Convert gives %+v, and the stored value is read as %+v", want, items[old.Name])
		}
	}
}
