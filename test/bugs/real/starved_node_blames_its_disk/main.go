//go:build ignore

// A worker has a timer whose handler waits for a moment, and then computes.
package main

import (
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Worker struct{ Runs int }

type Start struct{ Ms int }

func (m Start) Apply(t *actor.Turn[Worker]) error {
	t.RepeatTimer("work", t.Now().Add(5*time.Second), time.Second, Work(m))
	return nil
}

type Work struct{ Ms int }

func (m Work) Apply(t *actor.Turn[Worker]) error {
	time.Sleep(200 * time.Millisecond)
	for began := time.Now(); time.Since(began) < time.Duration(m.Ms)*time.Millisecond; {
	}
	t.State.Runs++
	return nil
}

func main() {
	keelhaul.Main(actor.Define("worker", actor.On[Start]("start"), actor.On[Work]("work", actor.Internal)))
}
