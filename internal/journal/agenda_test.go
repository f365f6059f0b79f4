package journal_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// watchedStore tells of each iterator, once that has its view of the rows.
type watchedStore struct {
	disk.Reader
	opened atomic.Pointer[func()]
}

func (s *watchedStore) NewIter(span disk.Span) (*disk.Iterator, error) {
	it, err := s.Reader.NewIter(span)
	if opened := s.opened.Swap(nil); opened != nil {
		(*opened)()
	}
	return it, err
}

// timetable is a session, and the timers that one of its actors should have.
type timetable struct {
	world
	session *journal.Session
	store   *watchedStore
	actor   *journal.Actor
	set     map[string]journal.Firing
}

func newTimetable(w world, bytesForSlice int64) *timetable {
	n := w.Nodes[0]
	store := &watchedStore{Reader: n.Disk.DB}
	_, log := w.host(n, week)
	s, err := journal.Fence(w.t.Context(), journal.Config{
		Log: log, DB: store, Node: n.IP, Retention: week, Fail: func(err error) { w.t.Error(err) },
		AgendaBudget: func() int64 { return bytesForSlice * int64(ident.Slices) },
	})
	w.Must(err)
	return &timetable{w, s, store, w.activate(s, box), map[string]journal.Firing{}}
}

// change sets a timer, or cancels it if it has no message.
func (tt *timetable) change(timer app.Timer) {
	turn := &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(tt.actor.Position())}, Output: app.Output{Timers: []app.Timer{timer}}}
	tt.Must(<-tt.begin(tt.actor, turn))
	delete(tt.set, timer.Name)
	if timer.Message != "" {
		tt.set[timer.Name] = journal.Firing{Actor: box, Name: timer.Name, DueMs: max(timer.DueMs, 0), SetAt: turn.Position}
	}
}

// check scans some times, and reports whether that read the store.
func (tt *timetable) check(fromMs, nowMs int64) (read bool) {
	tt.t.Helper()
	var got, want []journal.Firing
	wantNext := int64(journal.Never)
	for _, f := range slices.SortedFunc(maps.Values(tt.set), func(a, b journal.Firing) int {
		return cmp.Or(cmp.Compare(a.DueMs, b.DueMs), cmp.Compare(a.Name, b.Name))
	}) {
		if f.DueMs > nowMs {
			wantNext = min(wantNext, f.DueMs)
		} else if f.DueMs >= fromMs {
			want = append(want, f)
		}
	}
	tt.store.opened.Store(new(func() { read = true }))
	next, err := tt.session.Due(journal.Timers, box.Slice(), fromMs, nowMs, func(f journal.Firing) { got = append(got, f) })
	tt.store.opened.Store(nil)
	if tt.Must(err); !slices.Equal(got, want) || next > wantNext || next <= nowMs {
		tt.t.Fatalf("from %d to %d came %v and then %d, and not %v and then %d", fromMs, nowMs, got, next, want, wantNext)
	}
	return read
}

func TestAScanFindsTheSameTimersInMemoryAsOnTheDisk(t *testing.T) {
	for _, room := range []int64{0, 70, 512} {
		t.Run(fmt.Sprint(room), func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				tt, r := newTimetable(w, room), rand.New(rand.NewPCG(uint64(room), 0))
				w.Must(tt.session.FirstDue(func(ident.Slice, int64) {}))
				nowMs, reads := int64(0), 0
				const scans = 600
				for range scans {
					for range r.IntN(3) {
						timer := app.Timer{Name: fmt.Sprint(r.IntN(30)), DueMs: nowMs - 3 + r.Int64N(40), Message: []string{"", "late", "late"}[r.IntN(3)]}
						tt.change(timer)
					}
					fromMs := nowMs + 1
					if r.IntN(8) == 0 {
						fromMs -= r.Int64N(20)
					}
					nowMs += 1 + r.Int64N(3)
					if tt.check(fromMs, nowMs) {
						reads++
					}
					if kept := tt.session.AgendaBytes(); kept > 100+2*room {
						t.Fatalf("%d bytes are kept", kept)
					}
				}
				if room == 512 && reads > scans/4 {
					t.Errorf("%d of %d scans read the store", reads, scans)
				}
			})
		})
	}
}

func TestATimerThatIsSetDuringAScanIsFoundByTheNext(t *testing.T) {
	scans := map[string]func(*journal.Session) error{
		"first": func(s *journal.Session) error { return s.FirstDue(func(ident.Slice, int64) {}) },
		"later": func(s *journal.Session) error {
			_, err := s.Due(journal.Timers, box.Slice(), 0, 10, func(journal.Firing) {})
			return err
		},
	}
	for name, scan := range scans {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				tt := newTimetable(w, 512)
				tt.store.opened.Store(new(func() { tt.change(app.Timer{Name: "meanwhile", DueMs: 20, Message: "late"}) }))
				if w.Must(scan(tt.session)); len(tt.set) != 1 {
					t.Fatal("the scan has not read the store")
				}
				tt.check(11, 30)
			})
		})
	}
}
