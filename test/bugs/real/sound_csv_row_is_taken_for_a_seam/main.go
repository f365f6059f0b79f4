//go:build ignore

// Customers, and how to reach them.
package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Customer struct{ Contact Contact }

type Contact struct {
	Email, Phone, Prefers, Fallback string
	Cents                           int
	Kilos                           float64
}

func (m Contact) Apply(t *actor.Turn[Customer]) error {
	t.State.Contact = m
	return nil
}

func main() { keelhaul.Main(actor.Define("customer", actor.On[Contact]("contact"))) }
