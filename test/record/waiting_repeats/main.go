//go:build ignore

package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Shipment struct{ Lines, Cents int }

type Line struct {
	Qty   int
	Parts []Line
}

type Manifest struct{ Lines []Line }

func (m Manifest) Apply(t *actor.Turn[Shipment]) error {
	t.State.Lines += len(m.Lines)
	return nil
}

type Fee struct{ Cents int }

func (m Fee) Apply(t *actor.Turn[Shipment]) error {
	t.State.Cents += m.Cents
	return nil
}

func main() {
	keelhaul.Main(actor.Define("shipment", actor.On[Manifest]("manifest"), actor.On[Fee]("fee")))
}
