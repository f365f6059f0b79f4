package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

var porters = actor.Define("porter",
	actor.On[Burden]("burden"),
	actor.On[Chore]("chore", actor.Internal),
	actor.OnAnswer[Lifted]("lifted"),
)

// Porter counts its chores and the results of its calls.
type Porter struct {
	Done int64 `json:"done"`
}

// Burden sets timers for chores, sends a chore To each of some porters, and calls the crane.
type Burden struct {
	Timers int                 `json:"timers"`
	To     []actor.Key[Porter] `json:"to"`
	Lifts  int                 `json:"lifts"`
}

func (m Burden) Apply(t *actor.Turn[Porter]) error {
	for i := range m.Timers {
		t.SetTimer(fmt.Sprint(i), 0, Chore{})
	}
	for _, porter := range m.To {
		actor.Send(t, porter, Chore{})
	}
	for range m.Lifts {
		actor.Call(t, crane, struct{}{}, Lifted{})
	}
	return nil
}

// Chore is slow, but does not overrun.
type Chore struct{}

func (Chore) Apply(t *actor.Turn[Porter]) error {
	time.Sleep(500 * time.Millisecond)
	t.State.Done++
	return nil
}

// Lifted is the sequel of a call to the crane.
type Lifted struct{}

func (Lifted) Resume(t *actor.Turn[Porter], _ struct{}, _ error) error {
	t.State.Done++
	return nil
}

const crane actor.Service[struct{}, struct{}] = "crane"

// provideCrane sees each request through, even if its context ends. Otherwise
// the crane would count as open a request that the node had given up.
func provideCrane(url string) actor.Provider {
	return crane.Provide(func(context.Context, string, struct{}) (struct{}, error) {
		response, err := http.Get(url)
		if err == nil {
			err = response.Body.Close()
		}
		return struct{}{}, err
	}, actor.Limits{Concurrency: 4})
}
