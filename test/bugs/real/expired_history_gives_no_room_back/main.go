//go:build ignore

// An actor that keeps nothing of its messages but their number. So all that they leave on the disk is history.
package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Inbox struct{ Count int }

type Note struct{ Text string }

func (Note) Apply(t *actor.Turn[Inbox]) error {
	t.State.Count++
	return nil
}

func main() { keelhaul.Main(actor.Define("inbox", actor.On[Note]("note"))) }
