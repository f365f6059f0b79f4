// Taxed is a program whose handler's answer depends on a flag of its own, or on a file that its Setup reads.
package main

import (
	"flag"
	"os"
	"strconv"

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
	file := flags.String("vat-file", "", "a file with the tax")
	setup := func(*keelhaul.Node) error {
		if *file == "" {
			return nil
		}
		text, err := os.ReadFile(*file)
		if err == nil {
			percent, err = strconv.Atoi(string(text))
		}
		return err
	}
	types := []actor.Definition{actor.Define("invoice", actor.On[issue]("issue"))}
	keelhaul.App{Types: types, Flags: flags, Setup: setup}.Main()
}
