package host_test

import (
	"fmt"
	"testing"
	"time"
)

// A run holds four times its state of the workspace while it lasts, so these 16 run one at a time.
// A smaller actor, for which there is room, does not wait in line behind them.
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

// lateBeside returns how late the latest of some actors' timers is, when 16 slow actors, which each need
// more than half of the workspace, are in line already. All share a handler, which has just written much.
func lateBeside(w *world, bystanders, state int) time.Duration {
	return lateAfter(w, 2*time.Second, 0, bystanders, state)
}

// lateAfter is that for slow actors that are due so much earlier, and so far apart.
func lateAfter(w *world, lead, apart time.Duration, bystanders, state int) (late time.Duration) {
	w.workspace = 8 << 20
	w.moveTo(w.Nodes[1])
	due := time.Now().Add(time.Minute)
	for i := range bystanders {
		w.Must(w.send(fmt.Sprint(i), note{Line: "x", Repeat: state, In: time.Until(due), Then: &note{Line: "fired"}}).err)
	}
	for i := range 16 {
		w.Must(w.send(fmt.Sprint("slow", i), note{Line: "x", Repeat: 900 << 10, In: time.Until(due) - lead - time.Duration(i)*apart, Then: &note{Hang: 1500 * time.Millisecond, Refuse: true}}).err)
	}
	time.Sleep(time.Until(due) + time.Minute)
	if left := w.node.Metric("keelhaul_host_working_bytes"); left != 0 {
		w.t.Errorf("%v bytes were not given back", left)
	}
	for i := range bystanders {
		turns := w.history(fmt.Sprint(i))
		if len(turns) != 2 {
			w.t.Fatalf("a minute after its timer was due, an actor has had %d turns", len(turns))
		}
		late = max(late, time.UnixMilli(turns[1].TimeMs).Sub(due))
	}
	return late
}

func TestSmallActorsPassLargeSlowOnesOfTheSameHandler(t *testing.T) {
	for _, state := range []int{0, 100 << 10} {
		for _, apart := range []time.Duration{0, 300 * time.Millisecond} { // as a burst, and one by one
			t.Run(fmt.Sprint(state, apart), func(t *testing.T) {
				inWorld(t, func(t *testing.T, w *world) {
					if late := lateAfter(w, 2*time.Second, apart, 20, state); late > 2*time.Second {
						t.Errorf("a timer fired %v late", late)
					}
				})
			})
		}
	}
}

// An actor that is kept in line waits for the rest of a slow run, here a second or more. One that passes waits for none.
func TestAForecastMakesNoSmallActorWaitForASlowRun(t *testing.T) {
	for _, lead := range []time.Duration{2 * time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				if late := lateAfter(w, lead, 300*time.Millisecond, 1, 0); late > 250*time.Millisecond {
					t.Errorf("a timer fired %v late", late)
				}
			})
		})
	}
}
