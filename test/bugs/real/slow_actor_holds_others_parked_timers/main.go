//go:build ignore

// Accounts set reminders. The first release's handler for those has a bug, and panics; the second is mended.
package main

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

var release = "1" // set by the linker

type Account struct{ Reminded int }

type Invoice struct{ Count, TakesMs int }

func (m Invoice) Apply(t *actor.Turn[Account]) error {
	for i := range m.Count {
		t.SetTimer(fmt.Sprint("invoice-", i), 0, Remind{m.TakesMs})
	}
	return nil
}

type Remind struct{ TakesMs int }

func (m Remind) Apply(t *actor.Turn[Account]) error {
	if release == "1" {
		panic("a bug")
	}
	time.Sleep(time.Duration(m.TakesMs) * time.Millisecond) // a large account's work
	t.State.Reminded++
	return nil
}

func main() {
	keelhaul.Main(actor.Define("account", actor.On[Invoice]("invoice"), actor.On[Remind]("remind", actor.Internal)))
}
