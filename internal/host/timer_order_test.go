package host_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func (w *world) setTimer(name string, in time.Duration, then note) <-chan answer {
	return w.begin("a", name, "", note{Errand: &errand{Timer: name, Within: in, Query: then}})
}

func (w *world) wantFired(names ...string) {
	w.t.Helper()
	var fired []string
	for _, turn := range w.history("a") {
		if turn.Timer != "" {
			fired = append(fired, turn.Timer)
		}
	}
	if fmt.Sprint(fired) != fmt.Sprint(names) {
		w.t.Errorf("fired %q, want %q", fired, names)
	}
}

func TestTimerWaitsForEarlierOnesThatAreNotYetSaved(t *testing.T) {
	for _, earlier := range []int{1, 40} {
		t.Run(fmt.Sprint(earlier), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.Must((<-w.setTimer("last", 400*time.Millisecond, note{})).err)
				for _, n := range w.Nodes {
					n.DelaySyncs(600 * time.Millisecond)
				}
				var names []string
				for i := range earlier {
					names = append(names, fmt.Sprint(i))
					w.setTimer(names[i], time.Duration(250+i)*time.Millisecond, note{})
				}
				time.Sleep(500 * time.Millisecond)
				for _, n := range w.Nodes {
					n.DelaySyncs(0)
				}
				time.Sleep(5 * time.Second)
				w.wantFired(append(names, "last")...)
			})
		})
	}
}

func TestTimerOfAnActorWithHundredsHeedsUnsavedChanges(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for i := range 300 {
			w.Must((<-w.setTimer(fmt.Sprint("far", i), time.Hour, note{})).err)
		}
		w.Must((<-w.setTimer("last", 400*time.Millisecond, note{})).err)
		w.Must((<-w.setTimer("moved", 380*time.Millisecond, note{})).err)
		for _, n := range w.Nodes {
			n.DelaySyncs(600 * time.Millisecond)
		}
		w.setTimer("early", 200*time.Millisecond, note{})
		w.setTimer("late", 2*time.Second, note{})
		w.begin("a", "move", "", note{Errand: &errand{Timer: "moved", Within: time.Second}})
		time.Sleep(500 * time.Millisecond)
		for _, n := range w.Nodes {
			n.DelaySyncs(0)
		}
		time.Sleep(5 * time.Second)
		history, err := w.host.Load().History(t.Context(), ident.Actor{Type: "diary", Key: "a"}, 306, 10)
		w.Must(err)
		var fired []string
		for _, turn := range history.Turns {
			fired = append(fired, turn.Timer)
		}
		if want := []string{"early", "last", "moved", "late"}; !slices.Equal(fired, want) {
			t.Errorf("fired %q, want %q", fired, want)
		}
	})
}

func TestTimerWaitsForAnEarlierOneThatHasNoRoom(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must((<-w.setTimer("large", time.Second, note{Line: strings.Repeat("x", 100), Repeat: 1000})).err)
		w.Must((<-w.setTimer("small", 1500*time.Millisecond, note{})).err)
		w.Must((<-w.setTimer("last", 1700*time.Millisecond, note{})).err)
		w.room.Store(int32(ident.RoomLow))
		time.Sleep(5 * time.Second)
		w.wantFired()
		w.room.Store(int32(ident.RoomAmple))
		time.Sleep(3 * time.Second)
		w.wantFired("large", "small", "last")
	})
}

func (w *world) wantLineWithin(d time.Duration, line string) {
	w.t.Helper()
	for end := time.Now().Add(d); !slices.Contains(w.lines("a"), line); time.Sleep(time.Second / 2) {
		if time.Now().After(end) {
			w.t.Fatalf("no timer wrote %q within %v", line, d)
		}
	}
}

func TestChainsOfTimersInThePastHoldUpNoLaterOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must((<-w.setTimer("sound", 2*time.Second, note{Line: "sound"})).err)
		for i := range 40 {
			name := fmt.Sprint(i)
			w.setTimer(name, time.Second, note{Errand: &errand{Timer: name, ChainUntil: time.Now().Add(time.Minute)}})
		}
		w.wantLineWithin(40*time.Second, "sound")
	})
}

func TestMoreFailingTimersThanAreCountedHoldUpNoLaterOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must((<-w.setTimer("sound", 2*time.Second, note{Line: "sound"})).err)
		for i := range 9 {
			w.run("a", fmt.Sprint(i), errand{Timers: 500, Request: fmt.Sprint(i, "-"), Query: note{Panic: true}})
		}
		w.wantLineWithin(4*time.Second, "sound")
	})
}

func TestParkedTimersAreRetriedInTheOrderOfTheirTimes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var names []string
		for i := range 70 { // more than a page
			names = append(names, fmt.Sprint(i))
			w.Must((<-w.setTimer(names[i], time.Second+time.Duration(i)*10*time.Millisecond, note{Line: names[i], Panic: true})).err)
		}
		time.Sleep(time.Minute)
		w.wantParked(len(names))
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(10 * time.Second)
		w.wantLines("a", append(make([]string, len(names)), names...)...)
	})
}

// The later timers reach the mailbox while the backlog is not yet saved, and so before it.
func TestTimersBehindABacklogShutOutNoSend(t *testing.T) {
	for _, later := range []int{1, 200} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				const backlog = 600
				w.run("a", "set", errand{Timers: later, Request: "later", Within: 400 * time.Millisecond, Query: note{Line: "later"}})
				for _, n := range w.Nodes {
					n.DelaySyncs(600 * time.Millisecond)
				}
				w.begin("a", "backlog", "", note{Line: "set", Errand: &errand{Timers: backlog, Query: note{Hang: 10 * time.Millisecond}}})
				time.Sleep(500 * time.Millisecond)
				for _, n := range w.Nodes {
					n.DelaySyncs(0)
				}
				began := time.Now()
				if a := <-w.begin("a", "send", "", note{}); a.err != nil || time.Since(began) > 3*time.Second {
					t.Errorf("a send took %v, and got %v", time.Since(began), a.err)
				}
				time.Sleep(10 * time.Second)
				w.wantLines("a", slices.Concat([]string{"set", "set"}, make([]string, backlog+1), slices.Repeat([]string{"later"}, later))...)
			})
		})
	}
}
