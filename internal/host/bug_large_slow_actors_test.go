//go:build openbugs

package host_test

import (
	"fmt"
	"testing"
	"time"
)

// It is to take thousands of slow actors, or large mail, before others' timers are late. But a run
// holds four times its state of the workspace while it lasts, and all whose state is over 64 KiB
// wait for that in one line, even if there is room for them. So 16 slow actors are enough.
func TestBugLargeSlowActors(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const actors = 16
		w.Must(w.send("bystander", note{Line: "x", Repeat: 100 << 10}).err)
		w.Must(w.send("bystander", note{Line: "set", In: 10 * time.Second, Then: &note{Line: "fired"}}).err)
		due := time.Now().Add(10 * time.Second)
		for i := range actors {
			w.Must(w.send(fmt.Sprint("slow", i), note{Line: "x", Repeat: 7 << 20}).err)
			w.Must(w.send(fmt.Sprint("slow", i), note{Line: "set", In: time.Until(due) - time.Second, Then: &note{Hang: 1500 * time.Millisecond, Refuse: true}}).err)
		}
		time.Sleep(time.Until(due) + time.Minute)
		turns := w.history("bystander")
		if len(turns) < 3 {
			t.Fatal("the bystander's timer has not fired a minute after it was due")
		}
		if late := time.UnixMilli(turns[2].TimeMs).Sub(due); late > 15*time.Second {
			t.Errorf("beside %d slow actors with one timer each, another's timer fired %v late", actors, late.Round(time.Second))
		}
	})
}
