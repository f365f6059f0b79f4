//go:build openbugs

package host_test

import (
	"testing"
	"time"
)

// One actor answers two questions at once. The first answer's sequel panics, and the second answer waits behind it.
func TestBugAnswerBehindAParkedOneTimesOut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run("a", "ask", errand{Ask: "vessel", Query: note{Line: "q"}, Within: time.Minute, Sequel: sequel{Panic: true}})
		w.run("a", "ask again", errand{Ask: "vessel", Query: note{Line: "r"}, Within: time.Minute})
		time.Sleep(3 * time.Minute)
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		w.wantLines("a", "ask", "ask again", "re q", "re r")
	})
}
