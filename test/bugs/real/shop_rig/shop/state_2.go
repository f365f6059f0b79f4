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
}

var ownParts = []actor.Part[Acct]{}

func more(t *actor.Turn[Acct], m Op) {
	if m.Do == "rebate" {
		t.State.Rebate++
	}
}
