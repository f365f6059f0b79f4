//go:build ignore

// A ledger that notes each entry, in order. With RELEASE=2, "add" takes its id from its body.
package main

import (
	"encoding/json"
	"os"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Ledger struct {
	Entries []int           `json:"entries,omitempty"`
	Count   int             `json:"count,omitempty"`
	Open    bool            `json:"open,omitempty"`
	Note    string          `json:"note,omitempty"`
	Raw     json.RawMessage `json:"raw,omitempty"`
}

type Add struct {
	ID string `json:"id,omitempty"`
	N  int    `json:"n"`
}

func (m Add) Apply(t *actor.Turn[Ledger]) error {
	t.State.Entries = append(t.State.Entries, m.N)
	return nil
}

// Refund always has its id in its body.
type Refund Add

func (m Refund) Apply(t *actor.Turn[Ledger]) error { return Add{N: -m.N}.Apply(t) }

// Settle is too early until the ledger is open.
type Settle Add

func (m Settle) Apply(t *actor.Turn[Ledger]) error {
	if !t.State.Open {
		return actor.NotYet("the ledger is not open")
	}
	return Add(m).Apply(t)
}

type Open struct {
	ID string `json:"id,omitempty"`
}

func (Open) Apply(t *actor.Turn[Ledger]) error { t.State.Open = true; return nil }

type Note struct {
	Text string          `json:"text,omitempty"`
	Raw  json.RawMessage `json:"raw,omitempty"`
}

func (m Note) Apply(t *actor.Turn[Ledger]) error {
	t.State.Note, t.State.Raw = m.Text, m.Raw
	return nil
}

type Tick struct{}

func (Tick) Apply(t *actor.Turn[Ledger]) error { t.State.Count++; return nil }

type Fail Add

func (Fail) Apply(*actor.Turn[Ledger]) error { panic("a bug in the handler") }

func main() {
	add := actor.On[Add]("add")
	if os.Getenv("RELEASE") == "2" {
		add = actor.On[Add]("add", actor.IDFrom("/id"))
	}
	keelhaul.App{Types: []actor.Definition{actor.Define("ledger", actor.Feed[Ledger](), add, actor.On[Refund]("refund", actor.IDFrom("/id")),
		actor.On[Settle]("settle"), actor.On[Open]("open"), actor.On[Note]("note"), actor.On[Tick]("tick"), actor.On[Fail]("fail"))}}.Main()
}
