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

func TestBugManySlowActorsHoldParkedRetries(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const quick, slow = 30, 100
		for i := range quick {
			w.run(fmt.Sprint(i), "set", errand{Timers: 1, Query: note{Line: "fired", Panic: true}})
		}
		for i := range slow {
			w.run(fmt.Sprint("slow", i), "set", errand{Timers: 4, Query: note{Panic: true, Hang: time.Second}})
		}
		time.Sleep(time.Minute)
		if parked := w.node.Metric("keelhaul_host_parked"); parked != quick+4*slow {
			t.Fatalf("only %v are parked", parked)
		}
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(2 * time.Second)
		waiting := 0
		for i := range quick {
			state, err := w.read(fmt.Sprint(i))
			if w.Must(err); state.Position < 2 {
				waiting++
			}
		}
		if waiting > 0 {
			t.Errorf("2 s after the fix, %d quick actors still wait for the slow ones", waiting)
		}
		time.Sleep(time.Minute) // the slow handlers return
	})
}

// The memory is too small for all to be retried at once. They are counted meanwhile, and none is left out.
func TestParkedMessagesAreCountedWhileTheirRetriesWait(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const actors = 100
		for i := range actors {
			w.run(fmt.Sprint(i), "set", errand{Timers: 1, Query: note{Panic: true, Hang: time.Second}})
		}
		time.Sleep(time.Minute)
		w.mended, w.memory = true, 256<<10
		w.moveTo(w.Nodes[1])
		time.Sleep(500 * time.Millisecond)
		if parked := w.node.Metric("keelhaul_host_parked"); parked != actors {
			t.Errorf("the gauge says %v", parked)
		}
		time.Sleep(time.Minute)
		w.wantParked(0)
	})
}

func TestARetryThatIsRefusedForMemoryIsSoonRepeated(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run("a", "set", errand{Timers: 5, Query: note{Panic: true, Hang: time.Second}})
		time.Sleep(2 * time.Minute)
		w.wantParked(5)
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(500 * time.Millisecond)
		memory := w.host.Load().Memory
		memory.Force(int(memory.Limit()))
		time.Sleep(3 * time.Second)
		memory.Release(int(memory.Limit()))
		time.Sleep(15 * time.Second)
		w.wantParked(0)
	})
}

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
