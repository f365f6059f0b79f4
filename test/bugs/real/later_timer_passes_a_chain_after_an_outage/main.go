//go:build ignore

// A cell that takes five steps, each set by the one before, and then closes.
package main

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Cell struct{ Seen []string }
type Open struct{}
type Step struct{ N int }
type Close struct{}

func (Open) Apply(t *actor.Turn[Cell]) error {
	t.SetTimer("step", 2*time.Second, Step{1})
	t.SetTimer("close", 7*time.Second, Close{})
	return nil
}

func (m Step) Apply(t *actor.Turn[Cell]) error {
	t.State.Seen = append(t.State.Seen, fmt.Sprint(m.N, " step"))
	if m.N < 5 {
		t.SetTimerAt("step", t.Due().Add(time.Second), Step{m.N + 1})
	}
	return nil
}

func (Close) Apply(t *actor.Turn[Cell]) error {
	t.State.Seen = append(t.State.Seen, "6 close")
	return nil
}

func main() {
	cells := actor.Define("cell", actor.On[Open]("open"), actor.On[Step]("step"), actor.On[Close]("close"))
	keelhaul.App{Types: []actor.Definition{cells}}.Main()
}
