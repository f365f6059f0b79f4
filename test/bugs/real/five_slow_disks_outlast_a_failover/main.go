//go:build ignore

// A shipment that keeps its latest document.
package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Shipment struct{ Document string }

type Attach struct{ Document string }

func (m Attach) Apply(t *actor.Turn[Shipment]) error {
	t.State.Document = m.Document
	return nil
}

func main() { keelhaul.Main(actor.Define("shipment", actor.On[Attach]("attach"))) }
