package actortest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

type wantShare struct{}

func (wantShare) Apply(t *actor.Turn[sums]) error {
	actor.Ask(t, actor.Key[sums]("a"), whatShare{}, time.Minute, gotShare{})
	return nil
}

type whatShare struct{}

func (whatShare) Answer(*actor.Turn[sums]) (int, error) { return 7, nil }

type gotShare struct{}

func (gotShare) Resume(t *actor.Turn[sums], share int, _ error) error {
	t.State.Shares = append(t.State.Shares, share)
	return nil
}

func TestBugAnswerBehindAParkedOneTimesOut(t *testing.T) {
	w := actortest.New(t, actor.Define("sums", actor.On[divide]("divide"), actor.On[forward]("forward"),
		actor.On[wantShare]("want"), actor.OnQuestion[whatShare]("what"), actor.OnAnswer[gotShare]("got")))
	w.AllowParking()
	sum := actor.Key[sums]("sum")
	actortest.Send(w, actor.Key[sums]("a"), forward{[]int{0}})
	actortest.Send(w, sum, wantShare{})
	w.Advance(time.Hour)
	w.Skip(w.Parked()[0])
	if got := actortest.Read(w, sum).Shares; !slices.Equal(got, []int{7}) {
		t.Errorf("the sequel got %v", got)
	}
}
