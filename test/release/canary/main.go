// Canary is four releases of one program, which it tells apart by the name that it is run under.
package main

import (
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type (
	inCents  struct{ Cents int }
	asAmount struct{ Amount int }
	// withNote has a field more than inCents.
	withNote struct {
		Cents int
		Note  string `json:",omitzero"`
	}
)

// touch saves an actor's state in the form of its host's release.
type touch[S any] struct{}

func (touch[S]) Apply(*actor.Turn[S]) error { return nil }

// charge is a message whose type changes with the state.
type charge[S, Body any] struct{ Fee Body }

func (charge[S, Body]) Answer(*actor.Turn[S]) (string, error) { return "charged", nil }

func shipments[S, Body any](convert []actor.Option, parts ...actor.Part[S]) actor.Definition {
	return actor.Define("shipment", append(parts, actor.On[touch[S]]("touch"), actor.OnQuestion[charge[S, Body]]("charge", convert...))...)
}

var releases = map[string]actor.Definition{
	"first":    shipments[inCents, inCents](nil),
	"noted":    shipments[withNote, withNote](nil),
	"careless": shipments[asAmount, inCents](nil),
	"careful": shipments[asAmount, asAmount](
		[]actor.Option{actor.Convert(func(old charge[asAmount, withNote]) (charge[asAmount, asAmount], error) {
			return charge[asAmount, asAmount]{asAmount{old.Fee.Cents}}, nil
		})},
		actor.Migrate(1, func(old withNote) (asAmount, error) { return asAmount{old.Cents}, nil }),
	),
}

func main() { keelhaul.Main(releases[filepath.Base(os.Args[0])]) }
