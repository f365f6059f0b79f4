package journal_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An aside that leaves the head alone is lost on its way to the log, and the turn that has seen its rows is not.
func TestLostHeadlessAsideStopsWhatFollows(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		a, name, state := w.activate(s, box), "later", app.State{Data: make([]byte, 10_000)}
		turn := func(id string) *journal.Turn {
			return &journal.Turn{Record: &pb.Record{Id: id}, Output: app.Output{State: state, Timers: []app.Timer{{Name: name, DueMs: 1, Message: "late"}}}}
		}
		putOff := func() <-chan error {
			timer, err := a.Timer(name)
			w.Must(err)
			timer.DueMs++
			return w.append(a.PrepareAside(journal.Reschedule(name, timer)))
		}
		w.Must(<-w.begin(a, turn("1")))
		w.Must(<-putOff())
		a = w.activate(s, box)
		w.Must(<-putOff())
		w.Must(<-w.begin(a, turn("2")))

		log.holding = true
		putOff()
		synctest.Wait()
		log.holding = false
		if err := <-w.begin(a, turn("3")); !errors.Is(err, journal.ErrPosition) {
			t.Errorf("the turn after a lost aside got %v", err)
		}
		s, _ = w.host(w.Nodes[0], week)
		a = w.activate(s, box)
		w.Must(<-putOff())
		if a.Position() != 2 || len(a.State().Data) != len(state.Data) {
			t.Errorf("the actor is at %d, with a state of %d bytes", a.Position(), len(a.State().Data))
		}
	})
}
