//go:build ignore

// An account that calls a payment provider, which takes 2 s to answer.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Account struct{ Paid int }

const Payments actor.Service[int, int] = "payments"

type Settle struct{}

func (Settle) Apply(t *actor.Turn[Account]) error {
	actor.Call(t, Payments, 100, Debited{})
	return nil
}

type Debited struct{}

func (Debited) Resume(t *actor.Turn[Account], cents int, err error) error {
	t.State.Paid += cents
	return err
}

type Note struct{}

func (Note) Apply(*actor.Turn[Account]) error { return nil }

func debit(ctx context.Context, _ string, cents int) (int, error) {
	fmt.Fprintln(os.Stderr, "the provider is called")
	select {
	case <-time.After(2 * time.Second):
		return cents, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func main() {
	keelhaul.App{
		Types: []actor.Definition{actor.Define("account", actor.On[Settle]("settle"), actor.On[Note]("note"), actor.OnAnswer[Debited]("debited"))},
		Setup: func(n *keelhaul.Node) error {
			n.Services = []actor.Provider{Payments.Provide(debit, actor.Limits{})}
			return nil
		},
	}.Main()
}
