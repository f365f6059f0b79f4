// After is the release that the upgrade test ends with. Its state shares no field
// with the earlier one's, so a single write by old code would lose the counts. It
// also sends a message that old code lacks, and has a collection.
package main

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// Tally counts what it is sent, by kind.
type Tally struct{ Counts map[string]int }

func (t *Tally) count(kind string) {
	if t.Counts == nil {
		t.Counts = map[string]int{}
	}
	t.Counts[kind]++
}

func migrate(old struct{ Adds, Echoes int }) (Tally, error) {
	return Tally{map[string]int{"add": old.Adds, "echo": old.Echoes}}, nil
}

// Add is echoed twice: by mail to another tally, and by a timer.
type Add struct{ Tell actor.Key[Tally] }

func (m Add) Apply(t *actor.Turn[Tally]) error {
	t.State.count("add")
	actor.Send(t, m.Tell, Ring{})
	t.SetTimer(fmt.Sprint(t.Position()), 100*time.Millisecond, Ring{})
	return nil
}

// Echo may still be on its way from the earlier release.
type Echo struct{}

func (Echo) Apply(t *actor.Turn[Tally]) error {
	t.State.count("echo")
	return nil
}

// Ring takes the place of Echo.
type Ring struct{}

func (Ring) Apply(t *actor.Turn[Tally]) error {
	t.State.count("ring")
	return nil
}

// Notes is a collection that the earlier release lacks.
const Notes actor.Collection[Tally, string, bool] = "notes"

// Note is put in Notes.
type Note struct{}

func (Note) Apply(t *actor.Turn[Tally]) error {
	Notes.Put(t, "noted", true)
	return nil
}

func main() {
	keelhaul.Main(actor.Define("tally",
		actor.Migrate(1, migrate), actor.Holds(Notes),
		actor.On[Add]("add"), actor.On[Echo]("echo"), actor.On[Ring]("ring"), actor.On[Note]("note"),
	))
}
