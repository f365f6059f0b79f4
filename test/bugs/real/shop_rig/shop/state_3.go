//go:build ignore

package main

import "github.com/keelhaul/keelhaul/actor"

type Acct struct {
	Ops    int      `json:"ops"`
	Cents  int      `json:"cents"`
	Paid   int      `json:"paid"`
	Told   int      `json:"told"`
	Errors []string `json:"errors,omitempty"`
	Pad    string   `json:"pad,omitempty"`
	Rebate int      `json:"rebate,omitempty"`
	Notes  []string `json:"notes,omitempty" store:",carry"`
}

var ownParts = []actor.Part[Acct]{actor.Index("notes", 1, func(a Acct) (int64, bool) { return int64(len(a.Notes)*1000 + a.Cents%7), len(a.Notes) > 0 })}

func more(t *actor.Turn[Acct], m Op) {
	if m.Do == "rebate" {
		t.State.Rebate++
	}
	if m.Do == "note" {
		t.State.Notes = append(t.State.Notes, m.Tag)
	}
}
