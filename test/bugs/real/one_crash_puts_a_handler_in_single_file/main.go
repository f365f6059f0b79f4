//go:build ignore

// A handler whose messages may need some memory for a moment. One message crashes its node, once.
package main

import (
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Cell struct{ N int }
type Work struct {
	Crash  bool
	MB, Ms int
}

func deep(n int) int { return deep(n) + 1 }

func (m Work) Apply(t *actor.Turn[Cell]) error {
	if m.Crash && os.Remove(os.Getenv("FAULTS")+"/armed") == nil {
		deep(0)
	}
	b := make([]byte, m.MB<<20+1)
	for i := 0; i < len(b); i += 4096 {
		b[i] = 1
	}
	time.Sleep(time.Duration(m.Ms) * time.Millisecond)
	t.State.N += int(b[0])
	return nil
}

func main() {
	time.Sleep(time.Second) // it loads something, so rehearsals pile up while a sandbox starts
	keelhaul.App{Types: []actor.Definition{actor.Define("cell", actor.On[Work]("work"))}}.Main()
}
