package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestChainThatBeginsInThePastHoldsUpNoLaterTimer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must((<-w.setTimer("sound", 2*time.Second, note{Line: "sound"})).err)
		w.setTimer("chain", -time.Hour, note{Errand: &errand{Timer: "chain", ChainUntil: time.Now().Add(time.Minute)}})
		w.wantLineWithin(15*time.Second, "sound")
	})
}

type voyage struct {
	Seen  []time.Time
	Cargo string
}

// sail sets the first steps of some chains, and an end that is due after their last.
type sail struct{ Chains, Others int }

func (m sail) Apply(t *actor.Turn[voyage]) error {
	for i := range m.Chains {
		name := fmt.Sprint("chain", i)
		t.SetTimer(name, 2*time.Second+time.Duration(i)*time.Millisecond, leg{Chain: name, More: 4, Gap: time.Duration(50+i*i/2) * time.Millisecond})
	}
	for i := range m.Others {
		t.SetTimer(fmt.Sprint("other", i), time.Hour, leg{})
	}
	t.SetTimer("end", 10*time.Second, leg{})
	return nil
}

type leg struct {
	Chain string
	More  int
	Gap   time.Duration
	Cargo string
}

func (m leg) Apply(t *actor.Turn[voyage]) error {
	if n := len(t.State.Seen); n > 0 && t.Due().Before(t.State.Seen[n-1]) {
		return fmt.Errorf("due at %v, and one of %v has fired", t.Due(), t.State.Seen[n-1])
	}
	t.State.Seen = append(t.State.Seen, t.Due())
	if m.Cargo != "" {
		time.Sleep(time.Millisecond) // so that others want its room meanwhile
	}
	if m.More > 0 {
		t.SetTimerAt(m.Chain, t.Due().Add(m.Gap), leg{m.Chain, m.More - 1, m.Gap, m.Cargo})
	}
	return nil
}

// count refuses unless so many timers have fired in order.
type count struct{ Want int }

func (m count) Apply(t *actor.Turn[voyage]) error {
	if len(t.State.Seen) != m.Want {
		return fmt.Errorf("%d of %d timers have fired in order", len(t.State.Seen), m.Want)
	}
	return nil
}

func TestChainsKeepTheirOrderAfterAnOutage(t *testing.T) {
	for _, m := range []sail{{1, 0}, {50, 0}, {1, 300}, {50, 300}} {
		t.Run(fmt.Sprint(m, " on the same host"), func(t *testing.T) { sailThroughOutage(t, m, false) })
		t.Run(fmt.Sprint(m, " on another host"), func(t *testing.T) { sailThroughOutage(t, m, true) })
	}
}

// sailThroughOutage lets all the timers fall overdue. Another host knows of them only what is on its disk.
func sailThroughOutage(t *testing.T, m sail, moves bool) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{
			actor.Define("dues", actor.On[sail]("sail"), actor.On[leg]("leg"), actor.On[count]("count")),
		}
		w.moveTo(w.Nodes[1])
		w.Must((<-w.beginDue("sail", "1", fmt.Sprintf(`{"Chains":%d,"Others":%d}`, m.Chains, m.Others))).err)
		w.room.Store(int32(ident.RoomGone))
		time.Sleep(20 * time.Second)
		if moves {
			w.moveTo(w.Nodes[2])
		}
		w.room.Store(int32(ident.RoomAmple))
		time.Sleep(10 * time.Second)
		w.Must((<-w.beginDue("count", "2", fmt.Sprintf(`{"Want":%d}`, 5*m.Chains+1))).err)
	})
}

// twoChains sets two chains whose steps tie, the shorter first by name, and an end after both.
type twoChains struct{}

func (twoChains) Apply(t *actor.Turn[voyage]) error {
	t.SetTimer("accrue", 2*time.Second, leg{Chain: "accrue", More: 12, Gap: 100 * time.Millisecond})
	t.SetTimer("bill", 2*time.Second, leg{Chain: "bill", More: 3, Gap: 400 * time.Millisecond})
	t.SetTimer("end", 10*time.Second, leg{})
	return nil
}

// heavyChain sets a chain whose steps take much of a small workspace, and an end after it.
type heavyChain struct{}

func (heavyChain) Apply(t *actor.Turn[voyage]) error {
	t.State.Cargo = strings.Repeat("x", 100<<10)
	t.SetTimer("chain", 5*time.Second, leg{Chain: "chain", More: 4, Gap: time.Second / 2, Cargo: t.State.Cargo})
	t.SetTimer("end", 10*time.Second, leg{})
	return nil
}

func TestTimersKeepTheirOrderThroughTiesAndWaitsForMemory(t *testing.T) {
	for _, c := range []struct {
		message        string
		actors, timers int
		workspace      int64
	}{{"ties", 1, 13 + 4 + 1, 0}, {"heavy", 60, 5 + 1, 2 << 20}} {
		t.Run(c.message, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.moreTypes = []actor.Definition{actor.Define("dues",
					actor.On[twoChains]("ties"), actor.On[heavyChain]("heavy"), actor.On[leg]("leg"), actor.On[count]("count"))}
				w.workspace = c.workspace
				w.moveTo(w.Nodes[1])
				tellAll := func(message, body string) {
					for key := range c.actors {
						w.Must((<-w.beginDueOf(fmt.Sprint(key), message, message, body)).err)
					}
				}
				tellAll(c.message, "{}")
				w.room.Store(int32(ident.RoomGone))
				time.Sleep(20 * time.Second)
				w.room.Store(int32(ident.RoomAmple))
				time.Sleep(15 * time.Second)
				tellAll("count", fmt.Sprintf(`{"Want":%d}`, c.timers))
			})
		})
	}
}
