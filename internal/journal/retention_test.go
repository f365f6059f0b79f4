package journal_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

const era, sevenEras = 10 * time.Second, 70 * time.Second

// diary gives an actor a turn now and then, and knows when each must be kept and when gone.
type diary struct {
	world
	actor   ident.Actor
	written []time.Duration // the shard's age at each turn
}

func ageOf(s *journal.Session) time.Duration { return time.Duration(s.AgeMs()) * time.Millisecond }

func (d *diary) write(s *journal.Session) {
	d.t.Helper()
	d.written = append(d.written, ageOf(s))
	d.Must(<-d.begin(d.activate(s, d.actor), &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(len(d.written))}}))
}

// check allows turns and ids to outlive the retention by late, and their own partition's length.
func (d *diary) check(s *journal.Session, age, late time.Duration) {
	d.t.Helper()
	past, err := s.History(d.t.Context(), d.actor, 1, 1000)
	d.Must(err)
	a, gone := d.activate(s, d.actor), len(d.written)-len(past)
	for i, at := range d.written {
		over := age - at - sevenEras
		if i < gone && over < 0 || i >= gone && over > late+era+era/4 {
			d.t.Fatalf("turn %d is %v old, and history begins at %d", i+1, age-at, gone+1)
		}
		if i >= gone {
			one, err := s.History(d.t.Context(), d.actor, ident.Position(i+1), 1)
			if p := past[i-gone]; err != nil || int(p.Position) != i+1 || p.Id != fmt.Sprint(i+1) || one[0].Id != p.Id {
				d.t.Fatalf("turn %d reads as %v, and alone as %v, %v", i+1, p, one, err)
			}
		}
		r, err := a.Receipt(fmt.Sprint(i + 1))
		if d.Must(err); r == nil && over < 0 || r != nil && over > 4*late+4*era+era/4 {
			d.t.Fatalf("id %d is %v old, and its receipt is %v", i+1, age-at, r)
		}
	}
}

func rowCount(w world, n *rig.Node) (rows int) {
	it, err := n.Disk.DB.NewIter(disk.Span{Start: []byte{disk.KindPartition}})
	w.Must(err)
	for ok := it.First(); ok; ok = it.Next() {
		rows++
	}
	w.Must(it.Close())
	return rows
}

// The rings come round three times. In every era some node loses its power, and the host changes.
func TestPartitionsAreUsedAgainThroughCrashes(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		d := &diary{world: w, actor: box}
		for i := range 40 {
			s, _ := w.host(w.Nodes[i%3], sevenEras)
			go s.Maintain()
			for range 3 {
				d.write(s)
				d.check(s, ageOf(s), 0)
				time.Sleep(era * 3 / 10)
			}
			victim := w.Nodes[(i+i/3)%3]
			victim.Crash()
			victim.Restart()
		}
		s, _ := w.host(w.Nodes[0], sevenEras)
		go s.Maintain()
		time.Sleep(12 * era)
		for _, n := range w.Nodes {
			if left := rowCount(w, n); left > 0 {
				t.Errorf("%s still has %d rows that have expired", n.IP, left)
			}
		}
	})
}

// Here a host is stuck for many eras, so one entry must let them all go.
func TestAnyNumberOfErasMayPassBetweenTwoEntries(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], sevenEras)
		d := &diary{world: w, actor: box}
		for gap := range 27 {
			d.write(s)
			time.Sleep(time.Duration(gap) * era)
			d.write(s)
			d.check(s, ageOf(s), 0)
		}
	})
}

func TestExpiryLeavesTheOtherHalfOfASplitAlone(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n, low, high := w.Nodes[0], actorIn(lowerHalf, 0), actorIn(upperHalf, 0)
		s, log := w.host(n, sevenEras)
		d := &diary{world: w, actor: high}
		d.write(s)
		w.Must(<-w.begin(w.activate(s, low), fee("low")))
		w.Must(log.Split(t.Context(), upperHalf.Start, upperShard))
		lower := w.hostOf(n, rig.Shard, sevenEras)
		go lower.Maintain()
		time.Sleep(2 * sevenEras) // in which the upper half has no host, and does not age
		if past, err := lower.History(t.Context(), low, 1, 10); len(past) > 0 || err != nil {
			t.Errorf("the lower half has %v, %v", past, err)
		}
		upper := w.hostOf(n, upperShard, sevenEras)
		d.check(upper, ageOf(upper), 0)
	})
}

// A backup may find a shard's rings at any point of their round.
func TestRestoredRowsLiveOutTheirTimeFromAnyEra(t *testing.T) {
	t.Parallel()
	for eras := 9; eras < 9+12; eras++ {
		var pages []api.Rows
		var cut api.Cut
		d := &diary{actor: box}
		synctest.Test(t, func(t *testing.T) {
			machine := new(journal.Machine)
			d.world = world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: machine}), t}
			machine.Cuts = journal.NewCuts(d.Nodes[0].Disk.DB, func(err error) { t.Error(err) })
			defer machine.Cuts.Close()
			s, _ := d.host(d.Nodes[0], sevenEras)
			for range 2*eras + eras%2 {
				time.Sleep(era/2 - time.Millisecond)
				d.write(s)
			}
			_, err := s.Mark(t.Context(), 1)
			d.Must(err)
			pages, cut = readAll(d.world, machine.Cuts, 1), machine.Cuts.Hold(1)[0]
		})
		synctest.Test(t, func(t *testing.T) {
			d.world = world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t}
			const older = 1234 * time.Second // as another shard of the backup was
			for _, page := range pages {
				d.Must(journal.Load(t.Context(), d.Prefer(d.Nodes[0], rig.Shard), api.Cargo{Rows: page, AgeMs: cut.AgeMs + uint64(older.Milliseconds())}))
			}
			for i := range d.written {
				d.written[i] += older
			}
			s, _ := d.host(d.Nodes[0], sevenEras)
			for range 26 {
				d.write(s)
				d.check(s, ageOf(s), era)
				time.Sleep(era / 2)
			}
		})
	}
}
