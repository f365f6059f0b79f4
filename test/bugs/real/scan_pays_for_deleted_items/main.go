//go:build ignore

// A queue of jobs in a collection.
package main

import (
	"fmt"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Queue struct{ Added, Taken int }

const Jobs actor.Collection[Queue, string, int] = "jobs"

func key(n int) string { return fmt.Sprintf("%09d", n) }

type Add struct{ N int }

func (m Add) Apply(t *actor.Turn[Queue]) error {
	for range m.N {
		t.State.Added++
		Jobs.Put(t, key(t.State.Added), 1)
	}
	return nil
}

// Cancel deletes the oldest jobs by their keys.
type Cancel struct{ N int }

func (m Cancel) Apply(t *actor.Turn[Queue]) error {
	for range m.N {
		t.State.Taken++
		Jobs.Delete(t, key(t.State.Taken))
	}
	return nil
}

// Take takes the first job, N times.
type Take struct{ N int }

func (m Take) Answer(t *actor.Turn[Queue]) (taken []string, _ error) {
	for range m.N {
		for k := range Jobs.Scan(t, "", 1) {
			Jobs.Delete(t, k)
			taken = append(taken, k)
			t.State.Taken++
		}
	}
	return taken, nil
}

func main() {
	keelhaul.Main(actor.Define("queue", actor.Holds(Jobs), actor.On[Add]("add"), actor.On[Cancel]("cancel"), actor.OnQuestion[Take]("take")))
}
