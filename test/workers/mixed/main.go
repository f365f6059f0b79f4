// Mixed has Parcelwise's accounts in Go, and a clerk. Its worker has the rest.
package main

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

// Box is a stub of the worker's type.
type Box struct{}

// Pack is a question to it.
type Pack struct {
	Goods []string `json:"goods"`
}

// Packed is its reply.
type Packed struct {
	Goods int `json:"goods"`
}

// Answer is never run.
func (Pack) Answer(*actor.Turn[Box]) (Packed, error) { panic("the stub has run") }

// Clerk notes what boxes have answered.
type Clerk struct {
	Packed []int `json:"packed"`
}

// Order has it ask a box, once with goods and once with none.
type Order struct {
	Box actor.Key[Box] `json:"box"`
}

// Apply asks.
func (m Order) Apply(t *actor.Turn[Clerk]) error {
	actor.Ask(t, m.Box, Pack{[]string{"tea", "rice"}}, time.Minute, Heard{})
	actor.Ask(t, m.Box, Pack{}, time.Minute, Heard{})
	return nil
}

// Count has it call the worker's provider.
type Count Pack

const counting actor.Service[Pack, Packed] = "counting"

// Apply calls.
func (m Count) Apply(t *actor.Turn[Clerk]) error {
	actor.Call(t, counting, Pack(m), Heard{})
	return nil
}

// Heard is the sequel.
type Heard struct{}

// Resume notes the answer.
func (Heard) Resume(t *actor.Turn[Clerk], reply Packed, err error) error {
	t.State.Packed = append(t.State.Packed, reply.Goods)
	return err
}

func main() {
	keelhaul.App{
		Types: []actor.Definition{
			freight.Accounts,
			actor.Define("clerk", actor.On[Order]("order"), actor.On[Count]("count"), actor.OnAnswer[Heard]("heard")),
			actor.Define("box", actor.OnQuestion[Pack]("pack")).InWorker(),
		},
		Setup: func(n *keelhaul.Node) error {
			take := func(_ context.Context, _ string, d freight.Debit) (freight.DebitReceipt, error) {
				return freight.DebitReceipt{Cents: d.Cents + 1}, nil
			}
			n.Services = []actor.Provider{freight.Payments.Provide(take, actor.Limits{})}
			return nil
		},
	}.Main()
}
