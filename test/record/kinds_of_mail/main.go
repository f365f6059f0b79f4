//go:build ignore

// Boxes charge accounts. Desks write to clerks, and have nothing to do with either.
package main

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type (
	Ship    struct{}
	Box     struct{}
	Account struct{ Charges int }
	Desk    struct{}
	Clerk   struct{ LateMs []int64 }
)

type Unload struct {
	Boxes int
	Bug   bool
}

func (m Unload) Apply(t *actor.Turn[Ship]) error {
	for i := range m.Boxes {
		actor.Send(t, actor.Key[Box](fmt.Sprint(t.Key(), "-", i)), Land{m.Bug})
	}
	return nil
}

type Land struct{ Bug bool }

func (m Land) Apply(t *actor.Turn[Box]) error {
	actor.Send(t, actor.Key[Account](t.Key()), Charge(m))
	return nil
}

type Charge struct{ Bug bool }

func (m Charge) Apply(t *actor.Turn[Account]) error {
	if m.Bug {
		panic("a bad release")
	}
	t.State.Charges++
	return nil
}

type Write struct{ To []actor.Key[Clerk] }

func (m Write) Apply(t *actor.Turn[Desk]) error {
	for _, clerk := range m.To {
		actor.Send(t, clerk, Letter{t.Now()})
	}
	return nil
}

type Letter struct{ Sent time.Time }

func (m Letter) Apply(t *actor.Turn[Clerk]) error {
	t.State.LateMs = append(t.State.LateMs, t.Now().Sub(m.Sent).Milliseconds())
	return nil
}

func main() {
	keelhaul.Main(
		actor.Define("ship", actor.On[Unload]("unload")), actor.Define("box", actor.On[Land]("land")),
		actor.Define("account", actor.On[Charge]("charge")),
		actor.Define("desk", actor.On[Write]("write")), actor.Define("clerk", actor.On[Letter]("letter")))
}
