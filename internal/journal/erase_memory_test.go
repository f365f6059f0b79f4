package journal_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// allocations counts those of some work, once the store has settled. The count is the whole process's, so no other test may be running.
func allocations(work func()) uint64 {
	time.Sleep(time.Minute)
	synctest.Wait() // for the chores that are due at the same instant
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

func TestNobodyLoadsABacklogOfErasures(t *testing.T) {
	const backlog = 8000
	aloneInWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.feedingHost(w.Nodes[0], week)
		at := w.oldest(s, everything)
		var last <-chan error
		for i := range backlog {
			a := w.activate(s, ident.Actor{Type: box.Type, Key: fmt.Sprint(i)})
			if i%40 == 0 {
				w.begin(a, &journal.Turn{Record: &pb.Record{Exchange: "x", Body: secret("body"), Outcome: pb.Outcome_REFUSED}})
			}
			last = w.begin(a, erasing())
		}
		w.Must(<-last)
		doors := []struct {
			name string
			work func()
		}{
			{"a page of the feed", func() {
				turns, _, err := w.page(s, at, 100)
				if w.Must(err); len(turns) != 100 {
					t.Errorf("the page has %d turns", len(turns))
				}
				for _, turn := range turns {
					if !turn.Erased {
						t.Errorf("the feed shows %v", turn.Record)
					}
				}
			}},
			{"a page of refusals", func() {
				if refused, _, err := s.Scan(journal.RefusedList, nil, 10); len(refused) > 0 || err != nil {
					t.Errorf("the list has %v, %v", refused, err)
				}
			}},
			{"the first step of the second stage", sync.OnceFunc(func() {
				log.slow.Store(true)
				go s.FinishErasures()
				time.Sleep(100 * time.Millisecond)
			})},
		}
		var during []uint64
		for _, door := range doors {
			during = append(during, allocations(door.work))
		}
		log.slow.Store(false)
		time.Sleep(10 * time.Minute)
		for i, door := range doors {
			if after := allocations(door.work); during[i] > after+3*backlog {
				t.Errorf("%s takes %d allocations, and %d with no backlog", door.name, during[i], after)
			}
		}
		if left := w.secretsInRows(w.Nodes[0]); left != nil {
			t.Errorf("the rows still have %v", left)
		}
	})
}

func TestErasureReadsOnlyTheTimersThatItDrops(t *testing.T) {
	const inStep = 30_000 // a few more than one step drops
	aloneInWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, count := w.activate(s, box), 0
		stepWith := func(timers int) uint64 {
			for count < timers {
				turn := &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(count)}}
				for ; len(turn.Output.Timers) < 5000; count++ {
					turn.Output.Timers = append(turn.Output.Timers, app.Timer{Name: fmt.Sprintf("%0250d", count), DueMs: 1, Message: "late"})
				}
				w.Must(<-w.begin(a, turn))
			}
			return allocations(func() {
				_, err := a.PrepareAside(journal.DropSomePending)
				w.Must(err)
			})
		}
		if few, many := stepWith(inStep), stepWith(2*inStep); many > few+inStep/2 {
			t.Errorf("a step takes %d allocations, and %d with twice the timers", few, many)
		}
	})
}
