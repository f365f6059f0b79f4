package host_test

import (
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestWatchersLearnEachPositionWithoutReadingTheState(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		const size, watchers = 512 << 10, 1000
		h, a := w.host.Load(), ident.Actor{Type: "diary", Key: "a"}
		wantPosition := func(awaited, want ident.Position) {
			t.Helper()
			if got, err := h.Await(t.Context(), a, awaited, 0); got != want || err != nil {
				t.Fatalf("got position %d, %v; want %d", got, err, want)
			}
		}
		var together sync.WaitGroup
		for range 3 {
			together.Go(func() {
				if got, err := h.Await(t.Context(), a, 1, time.Hour); got != 1 || err != nil {
					t.Errorf("woke at position %d, %v", got, err)
				}
			})
		}
		time.Sleep(time.Second)
		w.Must((<-w.begin("a", "1", "", note{Line: strings.Repeat("x", size)})).err)
		together.Wait()
		go func() { _, _ = h.Await(t.Context(), a, 100, time.Hour) }() // stays throughout
		time.Sleep(time.Second)
		wantPosition(1, 1)
		w.Must(w.send("a", note{Line: "2"}).err)

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range watchers {
			wantPosition(3, 2)
		}
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > watchers*size/10 {
			t.Errorf("each watcher took %d bytes", (after.TotalAlloc-before.TotalAlloc)/watchers)
		}
		wantPosition(0, 2)
	})
}

func TestAHostSaysWhereAnActorWasSinceItHasHadIt(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		h, a := w.host.Load(), ident.Actor{Type: "diary", Key: "a"}
		w.Must(w.send("other", note{Line: "the shard is hosted"}).err)
		var times []time.Time
		for i := range 9 {
			time.Sleep(time.Second)
			times = append(times, time.Now())
			time.Sleep(10 * time.Millisecond)
			w.Must(w.send("a", note{Line: strconv.Itoa(i)}).err)
		}
		for want, then := range append(times, time.Now()) {
			if got, err := h.PeekAt(t.Context(), a, then); got.Position != ident.Position(want) || err != nil {
				t.Errorf("got position %d, %v; want %d", got.Position, err, want)
			}
		}
		if got, err := h.PeekAt(t.Context(), a, times[0].Add(-time.Minute)); !api.HasCode(err, api.CodeExpired) {
			t.Errorf("before it had the shard: position %d, %v", got.Position, err)
		}
	})
}

// Each turn begins before the time that is asked about, and is saved after it.
func TestLookingBackCountsOnlyTurnsThatWereSaved(t *testing.T) {
	for name, c := range map[string]struct {
		handler, sync time.Duration
		others        int // slow turns that follow
	}{
		"slow handler":          {handler: time.Second},
		"slow disks":            {sync: time.Second},
		"many slow turns since": {handler: time.Second, others: 400},
	} {
		t.Run(name, func(t *testing.T) {
			inRoomyWorld(t, func(t *testing.T, w *world) {
				h, a := w.host.Load(), ident.Actor{Type: "diary", Key: "a"}
				w.Must(w.send("a", note{}).err)
				time.Sleep(time.Minute)
				for _, n := range w.Nodes {
					n.DelaySyncs(c.sync)
				}
				slow := w.begin("a", "slow", "", note{Hang: c.handler})
				time.Sleep(time.Second / 2)
				during := time.Now()
				w.Must((<-slow).err)
				time.Sleep(time.Second / 4)
				after := time.Now()
				for range c.others {
					w.Must(w.send("other", note{Hang: 200 * time.Millisecond}).err)
				}
				if got, err := h.PeekAt(t.Context(), a, during); err != nil || got.Position != 1 || *got.Age < time.Minute {
					t.Errorf("while the turn was unsaved: %+v, %v", got, err)
				}
				got, err := h.Peek(t.Context(), a)
				if err != nil || got.Position != 2 || *got.Age >= time.Since(during) || c.others == 0 && *got.Age < time.Since(after) {
					t.Errorf("now: %+v, %v", got, err)
				}
			})
		})
	}
}

func TestASlowNeighbourMakesNoPromptTurnLookLate(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		for _, key := range []string{"a", "slow"} {
			w.Must(w.send(key, note{}).err)
		}
		slow := w.begin("slow", "slow", "", note{Hang: 1500 * time.Millisecond})
		time.Sleep(time.Second / 4)
		w.Must(w.send("a", note{Line: "prompt"}).err)
		time.Sleep(time.Second / 4)
		then := time.Now()
		w.Must((<-slow).err)
		for range 200 {
			w.Must(w.send("other", note{Hang: 60 * time.Millisecond}).err)
		}
		for key, want := range map[string]ident.Position{"a": 2, "slow": 1} {
			if got, err := w.host.Load().PeekAt(t.Context(), ident.Actor{Type: "diary", Key: key}, then); err != nil || got.Position != want {
				t.Errorf("%s: got %+v, %v; want the position %d", key, got, err, want)
			}
		}
	})
}
