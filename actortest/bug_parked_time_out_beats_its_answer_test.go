package actortest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

type dropShare struct{}

func (dropShare) Resume(*actor.Turn[sums], int, error) error { panic("broken") }

type wantAndDrop struct{}

func (wantAndDrop) Apply(t *actor.Turn[sums]) error {
	actor.Ask(t, actor.Key[sums]("a"), whatShare{}, time.Minute, dropShare{})
	return nil
}

// The sequel fails on its time-out, and then on the late answer. As on a node, only the answer stays parked.
func TestBugParkedTimeOutBeatsItsAnswer(t *testing.T) {
	w := actortest.New(t, actor.Define("sums",
		actor.On[wantAndDrop]("want"), actor.OnQuestion[whatShare]("what"), actor.OnAnswer[dropShare]("got")))
	w.AllowParking()
	sum := actor.Key[sums]("sum")
	release := actortest.Delay(w, actor.Key[sums]("a"))
	actortest.Send(w, sum, wantAndDrop{})
	w.Advance(time.Hour)
	release()
	w.Deploy(actor.Define("sums", actor.OnQuestion[whatShare]("what"), actor.OnAnswer[gotShare]("got")))
	if got := actortest.Read(w, sum).Shares; !slices.Equal(got, []int{7}) {
		t.Errorf("the sequel got %v", got)
	}
}
