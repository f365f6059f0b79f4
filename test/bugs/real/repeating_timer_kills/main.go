// A user's program with one ordinary mistake, on Keelhaul's public packages alone.
package main

import (
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Order struct{ N int }

// Add is the bystander.
type Add struct{}

func (Add) Apply(t *actor.Turn[Order]) error { t.State.N++; return nil }

// Arm starts a reminder that repeats.
type Arm struct{}

func (Arm) Apply(t *actor.Turn[Order]) error {
	t.RepeatTimer("remind", t.Now().Add(time.Second), time.Second, Remind{})
	return nil
}

// Remind notifies somebody in the background, and that panics after the turn has been saved.
type Remind struct{}

func (Remind) Apply(t *actor.Turn[Order]) error {
	go func() {
		time.Sleep(100 * time.Millisecond)
		var sent map[string]bool
		//lint:ignore SA5000 the crash is what is tested
		sent["reminder"] = true
	}()
	return nil
}

func main() {
	keelhaul.Main(actor.Define("order", actor.On[Add]("add"), actor.On[Arm]("arm"), actor.On[Remind]("remind", actor.Internal)))
}
