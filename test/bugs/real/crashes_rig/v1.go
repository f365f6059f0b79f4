//go:build ignore

package main

import "github.com/keelhaul/keelhaul/actor"

type Account struct {
	Charged  int64 `json:"charged"`
	Invoiced int64 `json:"invoiced"`
	Invoices int   `json:"invoices"`
}

type Charge struct {
	Ref   string `json:"ref"`
	Cents int64  `json:"cents"`
}

func charge(ref string, cents int64) Charge { return Charge{ref, cents} }

func (m Charge) Apply(t *actor.Turn[Account]) error {
	old, _ := Lines.Get(t, m.Ref)
	Lines.Put(t, m.Ref, old+m.Cents)
	t.State.Charged += m.Cents
	return nil
}

var Accounts = actor.Define("account", actor.Holds(Lines), actor.On[Charge]("charge", actor.Internal), actor.On[Close]("close"),
	actor.Index("open", 1, func(a Account) (int64, bool) { return a.Charged - a.Invoiced, true }))
