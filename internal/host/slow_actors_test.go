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

// Three slow actors always want the room again. Were the two lines to take turns, each quick actor would wait for a slow run of its own.
func TestManyLargeActorsPassAFewThatStaySlow(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const slowRun, quick, slow, runs = 1500 * time.Millisecond, 24, 3, 12
		w.workspace = 8 << 20
		w.moveTo(w.Nodes[1])
		due := time.Now().Add(time.Minute)
		for i := range quick {
			w.Must(w.send(fmt.Sprint("quick", i), note{Line: "x", Repeat: 900 << 10, In: time.Until(due), Then: &note{Refuse: true}}).err)
		}
		again := &note{Hang: slowRun}
		for range runs - 1 {
			again = &note{Hang: slowRun, In: time.Millisecond, Then: again}
		}
		for i := range slow {
			w.Must(w.send(fmt.Sprint("slow", i), note{Line: "x", Repeat: 900 << 10, Hang: slowRun, In: time.Until(due) - 2*time.Second, Then: again}).err)
		}
		time.Sleep(time.Until(due) + slow*runs*slowRun + 5*time.Second)
		var latest time.Duration
		for i := range quick {
			turns := w.history(fmt.Sprint("quick", i))
			if len(turns) != 2 {
				t.Fatalf("a quick actor has had %d turns", len(turns))
			}
			latest = max(latest, time.UnixMilli(turns[1].TimeMs).Sub(due))
		}
		if t.Log("the last quick timer was late by", latest); latest > 15*time.Second {
			t.Error("that is over 15 s")
		}
		for i := range slow {
			if n := len(w.history(fmt.Sprint("slow", i))); n != 1+runs {
				t.Errorf("a slow actor has had %d turns of %d", n, 1+runs)
			}
		}
	})
}

// The workspace has room for one of these 17 actors at a time, and none has been slow before.
func TestLargeActorPassesAnEarlierBurstOfSlowOnes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		if late := lateBeside(w, 1, 900<<10); late > 15*time.Second {
			t.Errorf("beside 16 slow actors of its own size, an actor's timer fired %v late", late.Round(time.Second))
		}
	})
}
