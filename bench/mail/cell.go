package main

import (
	"context"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// Cell counts its turns.
type Cell struct{ Turns int }

// Do is a turn, which may cause others.
type Do struct {
	To   actor.Key[Cell] `json:",omitempty"` // mails that cell
	Fan  int             `json:",omitempty"` // or so many whose keys begin with it
	Due  int64           `json:",omitempty"` // or sets a timer
	Call bool            `json:",omitempty"`
}

const echo actor.Service[int, int] = "echo"

// Apply implements [actor.Message].
func (m Do) Apply(t *actor.Turn[Cell]) error {
	switch t.State.Turns++; {
	case m.Fan > 0:
		for i := range m.Fan {
			actor.Send(t, actor.Key[Cell](fmt.Sprint(m.To, i)), Do{})
		}
	case m.To != "":
		actor.Send(t, m.To, Do{})
	case m.Due != 0:
		t.SetTimerAt("due", time.UnixMilli(m.Due), Do{})
	case m.Call:
		actor.Call(t, echo, 1, Echoed{}, actor.Named("echo"))
	}
	return nil
}

// Echoed is the sequel of a call.
type Echoed struct{}

// Resume implements [actor.Sequel].
func (Echoed) Resume(t *actor.Turn[Cell], _ int, err error) error {
	t.State.Turns++
	return err
}

func serve() {
	keelhaul.App{
		Types: []actor.Definition{actor.Define("cell", actor.On[Do]("do"), actor.OnAnswer[Echoed]("echoed"))},
		Setup: func(n *keelhaul.Node) error {
			n.Services = []actor.Provider{echo.Provide(func(_ context.Context, _ string, n int) (int, error) { return n, nil }, actor.Limits{})}
			return nil
		},
	}.Main()
}
