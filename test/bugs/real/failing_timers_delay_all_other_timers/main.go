//go:build ignore

// Boxes have a timer whose handler has a bug. Clocks have timers too, and have nothing to do with boxes.
package main

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type (
	Ship  struct{}
	Box   struct{ Overdue bool }
	Clock struct {
		Due    time.Time
		LateMs int64
	}
)

// Unload gives each box a timer. They come due one after another, evenly.
type Unload struct {
	Boxes          int
	FromMs, OverMs int64
	Bug            bool
}

func (m Unload) Apply(t *actor.Turn[Ship]) error {
	for i := range m.Boxes {
		due := time.UnixMilli(m.FromMs + m.OverMs*int64(i)/int64(m.Boxes))
		actor.Send(t, actor.Key[Box](fmt.Sprint(t.Key(), "-", i)), Land{due, m.Bug})
	}
	return nil
}

type Land struct {
	Due time.Time
	Bug bool
}

func (m Land) Apply(t *actor.Turn[Box]) error {
	t.SetTimerAt("overdue", m.Due, Overdue{m.Bug})
	return nil
}

type Overdue struct{ Bug bool }

func (m Overdue) Apply(t *actor.Turn[Box]) error {
	if m.Bug {
		panic("a bad release")
	}
	t.State.Overdue = true
	return nil
}

type Tick struct{}

func (Tick) Apply(t *actor.Turn[Clock]) error {
	if !t.State.Due.IsZero() {
		t.State.LateMs = max(t.State.LateMs, t.Now().Sub(t.State.Due).Milliseconds())
	}
	t.State.Due = t.Now().Add(time.Second)
	t.SetTimerAt("tick", t.State.Due, Tick{})
	return nil
}

func main() {
	keelhaul.Main(
		actor.Define("ship", actor.On[Unload]("unload")), actor.Define("box", actor.On[Land]("land"), actor.On[Overdue]("overdue")),
		actor.Define("clock", actor.On[Tick]("tick")))
}
