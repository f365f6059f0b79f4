package main

import "github.com/keelhaul/keelhaul/actor"

// A tally counts its turns. Release 2 renames the count, so a single read or write
// by old code would lose it. It also sends "ring" where release 1 sent "echo", and
// lets clients "bump".
var (
	oldTallies = actor.Define("tally",
		actor.On[OldAdd]("add"),
		actor.On[OldEcho]("echo", actor.Internal),
	)
	newTallies = actor.Define("tally",
		actor.Migrate(1, func(old OldTally) (Tally, error) { return Tally{old.Turns}, nil }),
		actor.On[Add]("add"),
		actor.On[Echo]("echo", actor.Internal),
		actor.On[Ring]("ring", actor.Internal),
		actor.On[Bump]("bump"),
	)
)

type (
	OldTally struct {
		Turns int64 `json:"turns"`
	}
	OldAdd struct {
		Serial int64               `json:"serial"`
		To     actor.Key[OldTally] `json:"to"`
	}
	OldEcho struct {
		Serial int64 `json:"serial"`
	}
)

func (m OldAdd) Apply(t *actor.Turn[OldTally]) error {
	t.State.Turns++
	actor.Send(t, m.To, OldEcho{m.Serial})
	return nil
}

func (OldEcho) Apply(t *actor.Turn[OldTally]) error {
	t.State.Turns++
	return nil
}

type (
	Tally struct {
		Total int64 `json:"total"`
	}
	Add struct {
		Serial int64            `json:"serial"`
		To     actor.Key[Tally] `json:"to"`
	}
	Echo OldEcho
	Ring OldEcho
	Bump struct{}
)

func (m Add) Apply(t *actor.Turn[Tally]) error {
	actor.Send(t, m.To, Ring{m.Serial})
	return count(t)
}

func (Echo) Apply(t *actor.Turn[Tally]) error { return count(t) }
func (Ring) Apply(t *actor.Turn[Tally]) error { return count(t) }
func (Bump) Apply(t *actor.Turn[Tally]) error { return count(t) }

func count(t *actor.Turn[Tally]) error {
	t.State.Total++
	return nil
}
