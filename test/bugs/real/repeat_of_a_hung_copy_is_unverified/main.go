//go:build ignore

// A cell whose handler stalls in the one run that finds the file $FAULTS/stall.
package main

import (
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Cell struct{ Cents int }
type Fee struct{ Cents, Kind int }

func (m Fee) Apply(t *actor.Turn[Cell]) error {
	if os.Remove(os.Getenv("FAULTS")+"/stall") == nil {
		time.Sleep(time.Minute)
	}
	t.State.Cents += m.Cents
	return nil
}

func main() {
	keelhaul.App{Types: []actor.Definition{actor.Define("cell", actor.On[Fee]("do"))}}.Main()
}
