package host_test

import (
	"fmt"
	"testing"
	"time"
)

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
