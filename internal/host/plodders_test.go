package host_test

import (
	"fmt"
	"testing"
	"time"
)

// The workspace has room for one of these 17 actors at a time. Sixteen have been slow
// before, so the quick one waits for a few of their runs, and not for all.
func TestLargeActorPassesThoseThatHaveBeenSlow(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const slowRun = 1500 * time.Millisecond
		w.workspace = 8 << 20
		w.moveTo(w.Nodes[1])
		due := time.Now().Add(time.Minute)
		w.Must(w.send("quick", note{Line: "x", Repeat: 900 << 10, In: time.Until(due), Then: &note{Line: "fired"}}).err)
		for i := range 16 {
			w.Must(w.send(fmt.Sprint("slow", i), note{
				Line: "x", Repeat: 900 << 10, Hang: slowRun, In: time.Until(due) - 2*time.Second, Then: &note{Hang: slowRun, Refuse: true},
			}).err)
		}
		time.Sleep(time.Until(due) + time.Minute)
		lateness := func(key string) time.Duration {
			turns := w.history(key)
			if len(turns) != 2 {
				t.Fatalf("a minute after its timer was due, %s has had %d turns", key, len(turns))
			}
			return time.UnixMilli(turns[1].TimeMs).Sub(due)
		}
		if late := lateness("quick"); late > 15*time.Second {
			t.Errorf("the quick actor's timer fired %v late", late)
		}
		for i := range 16 {
			if late := lateness(fmt.Sprint("slow", i)); late > 17*slowRun {
				t.Errorf("a slow actor's timer fired %v late", late)
			}
		}
	})
}
