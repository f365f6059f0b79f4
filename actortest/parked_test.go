package actortest_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

type sums struct{ Shares []int }

type divide struct{ By int }

func (m divide) Apply(t *actor.Turn[sums]) error {
	t.State.Shares = append(t.State.Shares, 60/m.By)
	return nil
}

type forward struct{ By []int }

func (m forward) Apply(t *actor.Turn[sums]) error {
	for _, by := range m.By {
		actor.Send(t, actor.Key[sums]("sum"), divide{by})
	}
	return nil
}

func TestParkedMailHoldsUpItsSenderUntilSkipped(t *testing.T) {
	w := actortest.New(t, actor.Define("sums", actor.On[divide]("divide"), actor.On[forward]("forward")))
	w.AllowParking()
	sum := actor.Key[sums]("sum")
	actortest.Send(w, actor.Key[sums]("a"), forward{[]int{1, 0, 2}})
	actortest.Send(w, actor.Key[sums]("b"), forward{[]int{3}})
	w.Retry(w.Parked()[0])
	if got := actortest.Read(w, sum).Shares; !slices.Equal(got, []int{60, 20}) {
		t.Errorf("while parked: %v", got)
	}
	w.Skip(w.Parked()[0])
	if got := actortest.Read(w, sum).Shares; !slices.Equal(got, []int{60, 20, 30}) || !errors.Is(actortest.History(w, sum)[2].Refusal, actortest.ErrSkipped) {
		t.Errorf("after the skip: %v, %+v", got, actortest.History(w, sum))
	}
}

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
