//go:build ignore

// A ledger that lists the fees which it has applied.
package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Ledger struct{ Fees []string }

type Fee struct{ Name, Document string }

func (m Fee) Apply(t *actor.Turn[Ledger]) error {
	t.State.Fees = append(t.State.Fees, m.Name)
	return nil
}

func main() { keelhaul.Main(actor.Define("ledger", actor.On[Fee]("fee"))) }
