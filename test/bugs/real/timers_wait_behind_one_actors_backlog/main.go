//go:build ignore

// A program with one very large actor, and many small ones that keep the nodes busy.
package main

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Account struct {
	Set, Fired int
	LatestMs   int64 // the most that one of its timers was late
}

// Plan sets N timers, the first due at AtMs and each StepMs after the last.
type Plan struct {
	N            int
	AtMs, StepMs int64
}

func (m Plan) Apply(t *actor.Turn[Account]) error {
	for i := range int64(m.N) {
		t.State.Set++
		due := m.AtMs + i*m.StepMs
		t.SetTimerAt(fmt.Sprint("t", t.State.Set), time.UnixMilli(due), Due{due})
	}
	return nil
}

type Due struct{ AtMs int64 }

func (m Due) Apply(t *actor.Turn[Account]) error {
	t.State.Fired++
	t.State.LatestMs = max(t.State.LatestMs, t.Now().UnixMilli()-m.AtMs)
	if t.Key() == "large" {
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

// Work computes for 0.3 ms, as a turn with a state of 10 kB does.
type Work struct{}

func (Work) Apply(*actor.Turn[Account]) error {
	var block [1024]byte
	for began := time.Now(); time.Since(began) < 300*time.Microsecond; {
		sha256.Sum256(block[:])
	}
	return nil
}

func main() {
	keelhaul.Main(actor.Define("account", actor.On[Plan]("plan"), actor.On[Due]("due", actor.Internal), actor.On[Work]("work")))
}
