//go:build ignore

// A program whose actors each replace a state of 256 KiB at every turn, so that its data does not grow.
package main

import (
	"crypto/rand"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Plan struct {
	N     int
	Route []byte
}

// Replan works the route out anew.
type Replan struct{}

func (Replan) Apply(t *actor.Turn[Plan]) error {
	t.State.N++
	t.State.Route = make([]byte, 192<<10)
	rand.Read(t.State.Route)
	return nil
}

// Add is the bystander.
type Add struct{}

func (Add) Apply(t *actor.Turn[Plan]) error { t.State.N++; return nil }

func main() { keelhaul.Main(actor.Define("plan", actor.On[Replan]("replan"), actor.On[Add]("add"))) }
