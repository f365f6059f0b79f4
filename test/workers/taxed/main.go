// Taxed is a program whose handler's answer depends on a flag of its own.
package main

import (
	"flag"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type invoice struct{ Cents int }

type issue struct{ Cents int }

var percent int

func (m issue) Apply(t *actor.Turn[invoice]) error {
	t.State.Cents = m.Cents * (100 + percent) / 100
	return nil
}

func main() {
	flags := new(flag.FlagSet)
	flags.IntVar(&percent, "vat-percent", 0, "the tax")
	keelhaul.App{Types: []actor.Definition{actor.Define("invoice", actor.On[issue]("issue"))}, Flags: flags}.Main()
}
