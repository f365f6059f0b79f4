package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// The answers come at once, and their sequel panics. The time-outs are due before or after they are parked, and the fix comes later still.
func TestBugParkedAnswerLosesToTimeout(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const askers = 20
		for i := range askers {
			vessel := actor.Key[diary](fmt.Sprint("vessel", i))
			w.run(fmt.Sprint(i), "ask", errand{Ask: vessel, Query: note{Line: "q"}, Within: time.Duration(2+2*i) * time.Second, Sequel: sequel{Panic: true}})
		}
		time.Sleep(2 * time.Minute)
		w.wantParked(askers)
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		for i := range askers {
			w.wantLines(fmt.Sprint(i), "ask", "re q")
		}
		w.wantParked(0)
	})
}
