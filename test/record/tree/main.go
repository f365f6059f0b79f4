// Command tree is a node whose one message may nest without end, as none of Parcelwise's can. edges.py tries the limit on it.
package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type branch []branch

type tree struct{ Cents int }

type grow struct {
	Cents int    `json:"cents"`
	X     branch `json:"x"`
}

func (m grow) Apply(t *actor.Turn[tree]) error {
	t.State.Cents += m.Cents
	return nil
}

func main() { keelhaul.Main(actor.Define("tree", actor.On[grow]("grow"))) }
