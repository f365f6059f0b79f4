package journal_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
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

// copies counts the rows that hold some data.
func (w world) copies(s *journal.Session, data []byte) (n int) {
	it, err := s.DB.NewIter(disk.Span{Start: []byte{disk.KindJournal}})
	w.Must(err)
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		if value, _ := it.Value(); bytes.Contains(value, data) {
			n++
		}
	}
	return n
}

func TestBugFailingCallsRewriteTheirRequests(t *testing.T) {
	name, request, body := app.SequelTimer("key"), bytes.Repeat([]byte("r"), 100_000), bytes.Repeat([]byte("b"), 100_000)
	for ending, end := range map[string]func(world, *journal.Actor, *pb.Timer){
		"a result": func(w world, a *journal.Actor, call *pb.Timer) {
			call.Request, call.Result = nil, &pb.Result{Ending: uint32(app.Replied)}
			w.Must(<-w.append(a.PrepareAside(journal.Reschedule(name, call))))
			if sequel, _ := a.Timer(name); !bytes.Equal(sequel.GetBody(), body) {
				w.t.Error("the sequel has lost its body")
			}
		},
		"an erasure": func(w world, a *journal.Actor, _ *pb.Timer) {
			w.Must(<-w.begin(a, erasing()))
			call, _ := a.Timer(name)
			if !bytes.Equal(call.GetRequest(), request) || call.Body != nil {
				w.t.Fatal("the call must keep its request, and not its sequel")
			}
			call.Request, call.Result = nil, &pb.Result{Ending: uint32(app.Replied)}
			w.Must(<-w.append(a.PrepareAside(journal.Reschedule(name, call))))
		},
	} {
		t.Run(ending, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.host(w.Nodes[0], week)
				a, turn := w.activate(s, box), changing()
				turn.Output.Timers = []app.Timer{{Name: name, Message: "filed", Body: body, Call: &app.Call{Service: "registry", Request: request}}}
				w.Must(<-w.begin(a, turn))
				call, err := a.Timer(name)
				w.Must(err)
				for attempt := range 4 {
					call.DueMs++
					change := journal.Reschedule(name, call)
					if attempt == 2 {
						change = journal.Park(&pb.Stuck{Record: &pb.Record{}, Timer: []byte(name), Number: call.SetAt})
					}
					draft, err := a.PrepareAside(change)
					if w.Must(<-w.append(draft, err)); attempt > 0 && draft.Size() > 1000 {
						t.Errorf("failure %d has written %d bytes", attempt+1, draft.Size())
					}
					if call, _ = s.Timer(box, name); !bytes.Equal(call.GetRequest(), request) {
						t.Fatalf("after failure %d, the request is not as it was", attempt+1)
					}
					call.Parked = false
				}
				if end(w, a, call); w.copies(s, request) > 0 {
					t.Error("the request is still on the disk")
				}
			})
		})
	}
}
