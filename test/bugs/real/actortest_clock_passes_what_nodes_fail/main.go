//go:build ignore

// With the argument "test" it sends each message through actortest. Otherwise it is a node.
package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

func tame(t time.Time) time.Time {
	if os.Getenv("CONTROL") != "" {
		return t.UTC().Truncate(time.Second)
	}
	return t
}

// Ledger adds up fees by the day.
type Ledger struct{ Days map[time.Time]int }

type Fee struct{ Cents int }

func (m Fee) Apply(t *actor.Turn[Ledger]) error {
	if t.State.Days == nil {
		t.State.Days = map[time.Time]int{}
	}
	t.State.Days[tame(t.Now()).Truncate(24*time.Hour)] += m.Cents
	return nil
}

// Gate keeps a time in milliseconds.
type Gate struct{ Seen time.Time }

func (g Gate) MarshalBinary() ([]byte, error) {
	return binary.AppendVarint(nil, g.Seen.UnixMilli()), nil
}

func (g *Gate) UnmarshalBinary(b []byte) error {
	ms, _ := binary.Varint(b)
	g.Seen = time.UnixMilli(ms).UTC()
	return nil
}

type Pass struct{}

func (Pass) Apply(t *actor.Turn[Gate]) error {
	t.State.Seen = tame(t.Now())
	return nil
}

type quiet struct{ testing.TB }

func (quiet) Helper()                   {}
func (quiet) Fatalf(f string, a ...any) { panic(fmt.Sprintf(f, a...)) }

func main() {
	types := []actor.Definition{actor.Define("ledger", actor.On[Fee]("fee")), actor.Define("gate", actor.On[Pass]("pass"))}
	if len(os.Args) < 3 || os.Args[1] != "test" {
		keelhaul.Main(types...)
		return
	}
	w := actortest.New(quiet{}, types...)
	for range 3 {
		var err error
		if os.Args[2] == "ledger" {
			err = actortest.Send(w, actor.Key[Ledger]("a"), Fee{900})
		} else {
			err = actortest.Send(w, actor.Key[Gate]("a"), Pass{})
		}
		if err != nil {
			panic(err)
		}
		w.Advance(time.Hour)
	}
}
