//go:build ignore

package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Account struct{ Charges int }

type Charge struct{ Cents int }

func (m Charge) Apply(t *actor.Turn[Account]) error {
	tally(m.Cents)
	t.State.Charges++
	return nil
}

func main() { keelhaul.Main(actor.Define("account", actor.On[Charge]("charge"))) }
