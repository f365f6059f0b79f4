//go:build ignore

// A ledger that counts its entries, and notes any that comes out of order or twice. With RELEASE=bad it refuses every "add".
package main

import (
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Ledger struct {
	Last     int      `json:"last"`
	Count    int      `json:"count"`
	Sum      int      `json:"sum"`
	Disorder [][2]int `json:"disorder,omitempty"`
	Open     bool     `json:"open,omitempty"`
	Early    int      `json:"early,omitempty"`
}

type Add struct {
	ID  string `json:"id,omitempty"`
	N   int    `json:"n"`
	Do  string `json:"do,omitempty"`
	Ms  int    `json:"ms,omitempty"`
	Pad string `json:"pad,omitempty"`
}

func (m Add) Apply(t *actor.Turn[Ledger]) error {
	time.Sleep(time.Duration(m.Ms) * time.Millisecond)
	switch {
	case m.Do == "refuse" || os.Getenv("RELEASE") == "bad":
		return errRefused
	case m.Do == "fail":
		panic("a bug in the handler")
	case m.Do == "open":
		t.State.Open = true
	case m.Do == "early" && !t.State.Open:
		return actor.NotYet("the ledger is not open")
	case m.Do == "early":
		t.State.Early++
		return nil
	case m.Do == "end":
		t.End()
		return nil
	}
	if m.N <= t.State.Last && len(t.State.Disorder) < 20 {
		t.State.Disorder = append(t.State.Disorder, [2]int{t.State.Last, m.N})
	}
	t.State.Last, t.State.Count, t.State.Sum = m.N, t.State.Count+1, t.State.Sum+m.N
	return nil
}

type refusal string

func (r refusal) Error() string { return string(r) }

const errRefused = refusal("this entry is not wanted")

func main() {
	keelhaul.App{Types: []actor.Definition{actor.Define("ledger", actor.Feed[Ledger](), actor.On[Add]("add"))}}.Main()
}
