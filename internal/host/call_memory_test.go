package host_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// timerRowsInHeap is the bytes that reads of timers and calls have allocated, and that are still reachable once all is at rest.
func timerRowsInHeap() (bytes int64) {
	synctest.Wait()
	for range 3 { // the profile may be two collections behind
		runtime.GC()
	}
	var records []runtime.MemProfileRecord
	n, whole := runtime.MemProfile(nil, false)
	for !whole {
		records = make([]runtime.MemProfileRecord, 2*n)
		n, whole = runtime.MemProfile(records, false)
	}
	for _, r := range records[:n] {
		var read, decoded bool
		for frames, more := runtime.CallersFrames(r.Stack()), true; more; {
			var f runtime.Frame
			f, more = frames.Next()
			read = read || strings.HasSuffix(f.Function, "journal.(*Reader).Timer")
			decoded = decoded || strings.Contains(f.Function, "Unmarshal") // the store's cache is filled by those reads too
		}
		if read && decoded {
			bytes += r.InUseBytes()
		}
	}
	return bytes
}

func TestLargeCallsWaitForMemory(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1 << 10 // at which no row of this size is missed
	inOnlyWorld(t, 0, func(t *testing.T, w *world) {
		const calls, size = 60, 100 << 10
		var slow, quick outside
		w.memory = 4 << 20
		w.providers = []actor.Provider{
			slow.provide("slow", actor.Limits{Concurrency: calls}, func(context.Context, int) error { time.Sleep(5 * time.Second); return nil }),
			quick.provide("quick", actor.Limits{}, succeed),
		}
		w.moveTo(w.Nodes[1])
		before := timerRowsInHeap()
		request := strings.Repeat("x", size)
		for i := range calls {
			w.run(fmt.Sprint(i), "call", errand{Call: "slow", Request: request, Sequel: sequel{Pad: request}})
		}
		w.run("other", "call", errand{Call: "quick", Request: request})
		time.Sleep(time.Second)
		if attempts, _, _ := quick.seen(); attempts != 1 {
			t.Error("another service's call waits for the slow one's")
		}
		// Each of the two under way has a request and a sequel. Less means that the measure is blind.
		if held := timerRowsInHeap() - before; held < 2*size || held >= 3*2*size {
			t.Errorf("calls hold %d KiB of rows, and those that wait must hold none", held>>10)
		}
		time.Sleep(5 * time.Minute)
		if attempts, keys, atOnce := slow.seen(); attempts != calls || keys != calls || atOnce != 2 {
			t.Errorf("%d attempts had %d keys, and %d were made at once", attempts, keys, atOnce)
		}
	})
}

func TestCallsToManyServicesShareABound(t *testing.T) {
	for _, c := range []struct{ services, each, size int }{
		{40, 4, 20 << 10},  // their reserves would be too much
		{40, 1, 300 << 10}, // and so would one call for each
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				const memory = 2 << 20
				var all outside
				name := func(i int) actor.Service[string, string] { return actor.Service[string, string](fmt.Sprint("s", i)) }
				w.memory, w.providers = memory, nil
				var quick outside
				w.providers = append(w.providers, quick.provide("quick", actor.Limits{}, succeed))
				for i := range c.services {
					w.providers = append(w.providers, all.provide(name(i), actor.Limits{}, func(context.Context, int) error { time.Sleep(9 * time.Second); return nil }))
				}
				w.moveTo(w.Nodes[1])
				calls := c.services * c.each
				for i := range calls {
					w.run(fmt.Sprint(i), "call", errand{Call: name(i % c.services), Request: strings.Repeat("x", c.size)})
				}
				time.Sleep(time.Second)
				w.run("small", "call", errand{Call: "quick", Request: "x"})
				want := 1
				if c.each > 1 { // the reserves leave room for a service that has nothing under way
					w.run("large", "call", errand{Call: "quick", Request: strings.Repeat("x", 200<<10)})
					want++
				}
				time.Sleep(time.Second)
				if attempts, _, _ := quick.seen(); attempts != want {
					t.Errorf("%d of the quick service's %d calls have left", attempts, want)
				}
				time.Sleep(5 * time.Minute)
				attempts, keys, atOnce := all.seen()
				if attempts != calls || keys != calls {
					t.Errorf("%d calls had %d attempts with %d keys", calls, attempts, keys)
				}
				if held := (atOnce - 1) * 2 * c.size; held > 2*memory { // the last may pass the bound
					t.Errorf("%d calls were made at once, and held %d KiB", atOnce, held>>10)
				}
			})
		})
	}
}

func TestSlowServicesAtTheCeilingLeaveOthersTheirReserves(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const services, calls = 20, 50
		var slow, quick outside
		name := func(i int) actor.Service[string, string] { return actor.Service[string, string](fmt.Sprint("s", i)) }
		w.memory, w.providers = 2<<20, []actor.Provider{quick.provide("quick", actor.Limits{}, succeed)}
		for i := range services {
			w.providers = append(w.providers, slow.provide(name(i), actor.Limits{}, func(context.Context, int) error { time.Sleep(9 * time.Second); return nil }))
		}
		w.moveTo(w.Nodes[1])
		for i := range 3 * services {
			w.run(fmt.Sprint(i), "call", errand{Call: name(i % services), Request: strings.Repeat("x", 300<<10)})
		}
		time.Sleep(time.Second)
		if attempts, _, _ := slow.seen(); attempts >= services {
			t.Fatalf("%d slow calls have left, so none waits at the ceiling", attempts)
		}
		for i := range calls {
			w.run(fmt.Sprint("quick", i), "call", errand{Call: "quick", Request: strings.Repeat("x", 3000+i*800)})
		}
		time.Sleep(time.Second)
		if attempts, _, _ := quick.seen(); attempts != calls {
			t.Errorf("%d of the quick service's %d calls have left", attempts, calls)
		}
		time.Sleep(5 * time.Minute)
		if attempts, _, _ := slow.seen(); attempts != 3*services {
			t.Errorf("%d of the %d slow calls have left", attempts, 3*services)
		}
	})
}
