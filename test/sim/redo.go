package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// A barrier refuses every lorry until it is raised, as a bad release does until it is mended.
type barrier struct {
	Raised bool
	Passed int
}

type (
	lorry struct{ Number int }
	raise struct{}
)

func (m lorry) id() string { return fmt.Sprint("lorry/", m.Number) }
func (raise) id() string   { return "raise" }

func (lorry) Apply(t *actor.Turn[barrier]) error {
	if !t.State.Raised {
		return errors.New("the barrier is down")
	}
	t.State.Passed++
	return nil
}

func (raise) Apply(t *actor.Turn[barrier]) error {
	t.State.Raised = true
	return nil
}

var barriers = actor.Define("barrier", actor.On[lorry]("lorry"), actor.On[raise]("raise"))

// redoRefusals is an impatient operator who has refused turns redone, through any node and any fault.
// Each must be applied by exactly one turn.
func (s *simulation) redoRefusals(ctx context.Context) error {
	r := env.Seeded(s.Seed, rollbackStream+3)
	try := func(method, path string, timeout time.Duration, in, out any) error {
		return s.request(method, pick(r, s.machines...).url()+path, timeout, in, out)
	}
	insist := func(method, path string, in, out any) (err error) {
		for giveUp := time.Now().Add(3 * wholeWithin); time.Now().Before(giveUp); time.Sleep(100 * time.Millisecond) {
			if err = try(method, path, pick(r, 20*time.Millisecond, time.Second, 5*time.Second), in, out); err == nil {
				break
			}
		}
		return err
	}
	all := 0
	for n := 0; wake.After(ctx, 500*time.Millisecond); n++ {
		name := fmt.Sprint("barrier/", n)
		for i := range 4 {
			_ = try(http.MethodPost, "/v1/actors/"+name+"/lorry", time.Second, lorry{i}, nil) // the history says what came of it
		}
		var before, after api.History
		err := errors.Join(insist(http.MethodPost, "/v1/actors/"+name+"/raise", raise{}, nil),
			insist(http.MethodGet, "/v1/actors/"+name+"/history", nil, &before))
		redone := map[ident.Position]ident.Position{}
		for _, turn := range append(before.Turns, before.Turns...) {
			if err == nil && turn.Outcome == api.Refused {
				var answer api.Redone
				err = insist(http.MethodPost, "/v1/redo", api.Redo{Actor: name, Position: turn.Position, Token: turn.Token}, &answer)
				redone[turn.Position] = answer.Position
			}
		}
		if err := errors.Join(err, insist(http.MethodGet, "/v1/actors/"+name+"/history", nil, &after)); err != nil {
			return err
		}
		all += len(redone)
		for _, turn := range after.Turns {
			if turn.RedoOf != 0 && redone[turn.RedoOf] != turn.Position {
				return fmt.Errorf("%s has a redo that nobody was told of: %+v", name, turn)
			}
			delete(redone, turn.RedoOf)
		}
		if len(redone) > 0 {
			return fmt.Errorf("%s lacks the redos %v", name, redone)
		}
	}
	if all == 0 {
		return errors.New("nothing was redone")
	}
	return nil
}
