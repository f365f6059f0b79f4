package host_test

import (
	"fmt"
	"testing"
	"time"
)

func TestBugSlowActorHoldsOthersParkedTimers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const small, large = 30, 70 // the second is more than a page
		for i := range small {
			w.run(fmt.Sprint(i), "set", errand{Timers: 1, Query: note{Line: "fired", Panic: true}})
		}
		w.run("large", "set", errand{Timers: large, Query: note{Panic: true, Hang: 100 * time.Millisecond}})
		time.Sleep(2 * time.Minute)
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(2 * time.Second)
		for i := range small {
			w.wantLines(fmt.Sprint(i), "set", "fired")
		}
		w.awaitPosition("large", 1+large, time.Minute)
	})
}
