package journal_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

// oldHost hosts a shard that does not count as having begun empty.
func (w world) oldHost() (*journal.Session, *holder) {
	w.Must(journal.Load(w.t.Context(), w.Prefer(w.Nodes[0], rig.Shard), api.Cargo{}))
	return w.host(w.Nodes[0], week)
}

// stock gives an actor items of one value.
func (w world) stock(s *journal.Session, a ident.Actor, value string, names ...string) {
	turn := &journal.Turn{Record: &pb.Record{Id: value + names[0]}}
	for _, name := range names {
		turn.Output.Rows = append(turn.Output.Rows, &app.Row{Name: name, Value: []byte(value)})
	}
	w.Must(<-w.begin(w.activate(s, a), turn))
}

func (w world) itemsOf(s *journal.Session, a ident.Actor) (names []string) {
	w.Must(w.activate(s, a).Scan("", app.AfterKeys, func(r app.Row) bool {
		names = append(names, r.Name)
		return true
	}))
	return names
}

// sweep runs a job as a host would whose actors have no other work. It calls before ahead of each step's visits.
func (w world) sweep(s *journal.Session, job *journal.SweepJob, before func([]*journal.Visit)) *journal.Sweep {
	sweep := s.NewSweep(job, w.visitor(s, before))
	go sweep.Run()
	w.t.Cleanup(s.Close)
	return sweep
}

func (w world) visitor(s *journal.Session, before func([]*journal.Visit)) func([]*journal.Visit) error {
	return func(visits []*journal.Visit) error {
		before(visits)
		for _, v := range visits {
			a, err := s.Activate(v.Actor)
			if err != nil {
				return err
			}
			change, err := v.Plan(a)
			if err != nil {
				return err
			} else if change == nil {
				continue
			}
			d, err := a.PrepareAside(change)
			if err == nil {
				err = <-w.append(d, nil)
			}
			if err != nil {
				return err
			}
		}
		return s.Context().Err()
	}
}

func (w world) awaitEnd(sweep *journal.Sweep) {
	w.t.Helper()
	w.Await("the sweep's end", func() bool { return sweep.Status().Ended() })
}

func keepNone(string) (kept, waits bool) { return false, false }

func unpaced([]*journal.Visit) {}

func numbered(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("c/%05d", i))
	}
	return names
}

func TestShardThatBeganEmptyHasNothingToSweep(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		w.stock(s, box, "stale", "c/1")
		s, _ = w.host(w.Nodes[0], week)
		w.awaitEnd(w.sweep(s, journal.DeletingItems("stale", keepNone), func([]*journal.Visit) { t.Error("it took a step") }))
	})
}

func TestSweepGoesOnWhereTheLastHostStopped(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		const items = 2000
		s, _ := w.oldHost()
		w.stock(s, box, "stale", numbered(items)...)
		w.stock(s, acme, "stale", numbered(items)...)
		w.stock(s, acme, "sound", "d/1")
		var asked atomic.Int64
		job := journal.DeletingItems("stale", func(name string) (kept, waits bool) {
			asked.Add(1)
			return strings.HasSuffix(name, "0"), false
		})
		const stepsAHost = 20 // a sixth of them
		for host := 1; ; host++ {
			session, steps := s, 0
			sweep := w.sweep(s, job, func([]*journal.Visit) {
				time.Sleep(time.Second)
				if steps++; steps > stepsAHost && asked.Load() < 2*items {
					session.Close()
				}
			})
			w.Await("the session's end or the sweep's", func() bool { return s.Context().Err() != nil || sweep.Status().Ended() })
			if status := sweep.Status(); status.Ended() {
				if host < 3 || status.Unreadable != 2*items/10 {
					t.Errorf("host %d ended with %+v", host, status)
				}
				break
			} else if host > 20 {
				t.Fatalf("after %d hosts it stands at %+v", host, status)
			}
			s, _ = w.host(w.Nodes[host%3], week)
		}
		if left := len(w.itemsOf(s, box)) + len(w.itemsOf(s, acme)); left != 2*items/10+1 {
			t.Errorf("%d items are left", left)
		}
	})
}

func TestSweepLeavesWhatATurnHasWrittenSinceItLooked(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.oldHost()
		w.stock(s, box, "stale", "c/1", "c/2")
		w.awaitEnd(w.sweep(s, journal.DeletingItems("stale", keepNone), func(visits []*journal.Visit) {
			if len(visits) > 0 {
				w.stock(s, box, "fresh", "c/2")
			}
		}))
		if left := w.itemsOf(s, box); len(left) != 1 || left[0] != "c/2" {
			t.Errorf("the items are %v", left)
		}
	})
}

func TestRowWrittenBehindTheSweepReopensItsSlice(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.oldHost()
		w.stock(s, box, "stale", "c/2")
		job := journal.DeletingItems("stale", keepNone)
		var sweep atomic.Pointer[journal.Sweep]
		behind := false
		sweep.Store(w.sweep(s, job, func(visits []*journal.Visit) {
			if time.Sleep(time.Millisecond); len(visits) > 0 && !behind {
				behind = true
				w.stock(s, box, "stale", "c/1")
				sweep.Load().Reopen(box.Slice())
			}
		}))
		w.Await("the first pass", func() bool { return sweep.Load().Status().Slices == 1 })
		s.Close() // so the next host must know from the disk

		s, _ = w.host(w.Nodes[0], week)
		w.awaitEnd(w.sweep(s, job, unpaced))
		if left := w.itemsOf(s, box); len(left) > 0 {
			t.Errorf("the sweep has ended, and left %v", left)
		}
	})
}

func TestBothHalvesOfASplitKnowWhatIsSwept(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.oldHost()
		w.stock(s, box, "stale", "c/1")
		job := journal.DeletingItems("stale", keepNone)
		w.awaitEnd(w.sweep(s, job, unpaced))
		w.Must(log.Split(t.Context(), ident.Slices/2, 2))
		for _, shard := range []ident.Shard{rig.Shard, 2} {
			_, lead := w.Leader(shard)
			half, err := journal.Fence(t.Context(), journal.Config{Log: lead, DB: w.Nodes[0].Disk.DB, Retention: week})
			w.Must(err)
			w.awaitEnd(w.sweep(half, job, func([]*journal.Visit) { t.Errorf("shard %d is swept again", shard) }))
		}
	})
}

func TestSweepDoesNotEndWhileARowWaits(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.oldHost()
		w.stock(s, box, "stale", "c/1")
		var free atomic.Bool
		var slowly sync.Once
		sweep := w.sweep(s, journal.DeletingItems("stale", func(string) (kept, waits bool) { return !free.Load(), true }), func([]*journal.Visit) {
			slowly.Do(func() { time.Sleep(50 * time.Second) }) // as the first pass of a large shard is
		})
		time.Sleep(time.Minute)
		if status := sweep.Status(); status != (journal.SweepStatus{Slices: 1, Waiting: 1}) {
			t.Errorf("it stands at %+v", status)
		}
		free.Store(true)
		time.Sleep(20 * time.Second)
		if status := sweep.Status(); status != (journal.SweepStatus{}) || len(w.itemsOf(s, box)) > 0 {
			t.Errorf("it stands at %+v", status)
		}
	})
}
