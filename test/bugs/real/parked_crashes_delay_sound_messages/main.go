//go:build ignore

package main

import (
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Till struct{ Fired int }
type Arm struct{ Fatal bool }
type Fire struct{ Fatal bool }

func (m Arm) Apply(t *actor.Turn[Till]) error { t.SetTimer("t", 0, Fire(m)); return nil }

func (m Fire) Apply(t *actor.Turn[Till]) error {
	if m.Fatal {
		os.Exit(1)
	}
	t.State.Fired++
	return nil
}

func main() {
	keelhaul.App{
		Types: []actor.Definition{actor.Define("till", actor.On[Arm]("arm"), actor.On[Fire]("fire"))},
		Setup: func(*keelhaul.Node) error { time.Sleep(time.Second); return nil },
	}.Main()
}
