// Package chains has a load that tries the Go client's default order: bursts for a few actors, with redeliveries
// and refusals among them. The simulator runs it under its faults.
package chains

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	actors       = 3
	longestBurst = 20
	meanPause    = 400 * time.Millisecond
	settleWithin = 2 * time.Minute
)

// Tallies is the actor type of [Tally].
var Tallies = actor.Define("tally", actor.On[Step]("step"))

// Tally counts the steps that it has not refused.
type Tally struct {
	Steps int `json:"steps"`
}

// Step is the Nth of its actor. Every seventh is refused, which takes a turn too.
type Step struct {
	N int `json:"n"`
}

func (m Step) refused() bool { return m.N%7 == 0 }

// Apply implements [actor.Message].
func (m Step) Apply(t *actor.Turn[Tally]) error {
	if m.refused() {
		return fmt.Errorf("step %d is one of every seven", m.N)
	}
	t.State.Steps++
	return nil
}

// delivery is one call, and what came of it.
type delivery struct {
	key  actor.Key[Tally]
	step Step
	ack  client.Ack
	err  error
}

// Exercise sends until ctx ends, and then checks that each actor's Nth step has had its Nth turn, by every answer.
func Exercise(ctx context.Context, config client.Config, r *rand.Rand) error {
	config.Types = []actor.Definition{Tallies}
	config.Dial = unevenly(config.Dial, rand.New(rand.NewPCG(r.Uint64(), 0)))
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	var deliveries []*delivery
	var sent [actors]int
	for wake.After(ctx, time.Duration(r.Int64N(int64(2*meanPause)))) {
		to := r.IntN(actors)
		for range 1 + r.IntN(longestBurst) {
			d := &delivery{key: actor.Key[Tally](fmt.Sprint("t", to)), step: nextStep(&sent[to], r)}
			if err := d.send(c); err != nil {
				return err
			}
			deliveries = append(deliveries, d)
			if r.IntN(3) == 0 { // so that a burst is in several batches
				time.Sleep(time.Duration(r.Int64N(int64(5 * time.Millisecond))))
			}
		}
	}
	patient, cancel := context.WithTimeout(context.Background(), settleWithin)
	defer cancel()
	if err := c.Flush(patient); err != nil {
		return fmt.Errorf("the chains are not all answered: %w", err)
	}
	for _, d := range deliveries {
		if err := d.check(); err != nil {
			return fmt.Errorf("tally/%s: step %d: %w", d.key, d.step.N, err)
		}
	}
	return nil
}

// nextStep draws a new step, a repeat of one that may be unsettled, or a repeat of any.
func nextStep(sent *int, r *rand.Rand) Step {
	switch kind := r.IntN(8); {
	case *sent == 0 || kind > 2:
		*sent++
		return Step{*sent}
	case kind == 0:
		return Step{*sent - r.IntN(min(*sent, 4))}
	}
	return Step{1 + r.IntN(*sent)}
}

func (d *delivery) send(c *client.Client) error {
	m, err := client.Encode(c, fmt.Sprint(d.step.N), d.key, d.step)
	if err != nil {
		return err
	}
	return c.Go(context.Background(), m, func(ack client.Ack, err error) { d.ack, d.err = ack, err })
}

func (d *delivery) check() error {
	position := d.ack.Position
	if refusal, ok := errors.AsType[*api.Error](d.err); ok && refusal.Code == api.CodeRefused {
		position = refusal.Position
	} else if d.err != nil {
		return d.err
	}
	if position != ident.Position(d.step.N) {
		return fmt.Errorf("it is out of order, at position %d", position)
	} else if d.step.refused() != (d.err != nil) {
		return fmt.Errorf("it has another step's answer: %v", d.err)
	}
	return nil
}
