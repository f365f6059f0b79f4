//go:build ignore

// Cards. Release 1 stores what is left of 1,000 cents, and release 2 what is spent. With "read KEY" it is a Go client of its release.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

type CardV1 struct {
	Owner string `json:"owner"`
	Left  int    `json:"left,omitempty"`
}

type Card struct {
	Owner string `json:"owner"`
	Spent int    `json:"spent,omitempty"`
}

type Spend struct {
	Cents int `json:"cents"`
}

func (m Spend) Apply(t *actor.Turn[Card]) error {
	t.State.Owner, t.State.Spent = "ann", t.State.Spent+m.Cents
	return nil
}

type SpendV1 Spend

func (m SpendV1) Apply(t *actor.Turn[CardV1]) error {
	if t.State.Owner == "" {
		t.State.Owner, t.State.Left = "ann", 1000
	}
	t.State.Left -= m.Cents
	return nil
}

func run[S any](cards actor.Definition) {
	if os.Args[1] != "read" {
		keelhaul.App{Types: []actor.Definition{cards}}.Main()
		return
	}
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7701"}, Types: []actor.Definition{cards}})
	if err != nil {
		panic(err)
	}
	state, err := client.Read(context.Background(), c, actor.Key[S](os.Args[2]))
	fmt.Printf("%+v, error %v", state, err)
}

func main() {
	if os.Getenv("RELEASE") == "2" {
		run[Card](actor.Define("card", actor.Feed[Card](), actor.On[Spend]("spend", actor.IgnoreUnknown, actor.IDFrom("/id")),
			actor.Migrate(1, func(old CardV1) (Card, error) { return Card{old.Owner, 1000 - old.Left}, nil })))
	} else {
		run[CardV1](actor.Define("card", actor.Feed[CardV1](), actor.On[SpendV1]("spend", actor.IgnoreUnknown, actor.IDFrom("/id"))))
	}
}
