package actor_test

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

type weighing struct{}

const weights actor.Collection[weighing, string, float64] = "weights"

type weigh struct{}

func (weigh) Apply(t *actor.Turn[weighing]) error {
	weights.Put(t, "box", math.NaN())
	if _, found := weights.Get(t, "box"); !found {
		return errors.New("the box has no weight")
	}
	return nil
}

// The handler refuses only because its Put has failed.
func TestBugFailedPutBecomesFinalRefusal(t *testing.T) {
	types, err := actor.Registry(actor.Define("weighing", actor.Holds(weights), actor.On[weigh]("weigh")))
	if err != nil {
		t.Fatal(err)
	}
	_, err = types["weighing"].Handlers["weigh"].Run(app.Input{Body: []byte("{}"), Rows: new(app.Overlay)})
	if _, refused := errors.AsType[*app.Refusal](err); refused || err == nil || !strings.Contains(err.Error(), "cannot encode") {
		t.Errorf("got %T: %v", err, err)
	}
}
