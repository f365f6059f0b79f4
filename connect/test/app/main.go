// App is the program that the connector's tests run on: Parcelwise with its feeds, and a type for what Parcelwise does not do.
package main

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

// Gate lets trucks through once it is open.
type Gate struct {
	Open   bool            `json:"open"`
	Trucks int             `json:"trucks"`
	Sign   json.RawMessage `json:"sign,omitempty"`
}

type Open struct {
	Sign json.RawMessage `json:"sign,omitempty"`
}

func (m Open) Apply(t *actor.Turn[Gate]) error {
	t.State.Open, t.State.Sign = true, m.Sign
	return nil
}

type Pass struct{}

func (Pass) Apply(t *actor.Turn[Gate]) error {
	if !t.State.Open {
		return actor.NotYet("the gate is shut")
	}
	t.State.Trucks++
	return nil
}

// Toll is refused while the gate is shut.
type Toll struct{}

func (Toll) Apply(t *actor.Turn[Gate]) error {
	if !t.State.Open {
		return errors.New("the gate is shut")
	}
	t.State.Trucks++
	return nil
}

// Wait is a [Pass] that declares no id.
type Wait struct{}

func (Wait) Apply(t *actor.Turn[Gate]) error { return Pass{}.Apply(t) }

type Ram struct{}

func (Ram) Apply(*actor.Turn[Gate]) error { panic("the gate is rammed") }

func main() {
	parts := []actor.Part[Gate]{actor.Feed[Gate](), actor.On[Open]("open"), actor.On[Ram]("ram"), actor.On[Toll]("toll"), actor.On[Wait]("wait"),
		actor.On[Pass]("pass", actor.IgnoreUnknown, actor.IDFrom("/id"), actor.KeyFrom("/at/gate"))}
	if os.Getenv("MIGRATE") != "" {
		parts = append(parts, actor.Migrate(1, func(old Gate) (Gate, error) { old.Trucks += 100; return old, nil }))
	}
	gates := actor.Define("gate", parts...)
	keelhaul.App{Types: []actor.Definition{freight.Shipments.WithFeed(), freight.Accounts.WithFeed(), freight.Bookings, gates}}.Main()
}
