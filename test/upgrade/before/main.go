// Before is the release that the upgrade test starts from.
package main

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// Tally counts what it is sent.
type Tally struct{ Adds, Echoes int }

// Add is echoed twice: by mail to another tally, and by a timer.
type Add struct{ Tell actor.Key[Tally] }

func (m Add) Apply(t *actor.Turn[Tally]) error {
	t.State.Adds++
	actor.Send(t, m.Tell, Echo{})
	t.SetTimer(fmt.Sprint(t.Position()), 100*time.Millisecond, Echo{})
	return nil
}

// Echo is counted.
type Echo struct{}

func (Echo) Apply(t *actor.Turn[Tally]) error {
	t.State.Echoes++
	return nil
}

func main() {
	keelhaul.Main(actor.Define("tally", actor.On[Add]("add"), actor.On[Echo]("echo")))
}
