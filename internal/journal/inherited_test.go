package journal_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// oldFence makes a host one of cluster version 2, whose entries differ in nothing else.
type oldFence struct{ journal.Log }

func (l oldFence) Commit(ctx context.Context, _ []byte) (any, error) {
	return l.Log.Commit(ctx, codec.Encode(&pb.Entry{Fence: new(pb.Fence)}))
}

const oldEras, oldIDsAnEra = 13, 30 // more ids than an actor's head keeps track of

func oldID(era, n int) string { return fmt.Sprint("old-", era, "-", n) }

// bequeath has such a host write ids in eras 1 to 13. It lets those before era 4 expire,
// and leaves the rest in all three partitions.
func (w world) bequeath(actors ...ident.Actor) *journal.Session {
	n := w.Nodes[0]
	s, err := journal.Fence(w.t.Context(), journal.Config{
		Log: oldFence{w.Prefer(n, rig.Shard)}, DB: n.Disk.DB, Node: n.IP, Retention: sevenEras, Fail: func(err error) { w.t.Error(err) },
	})
	w.Must(err)
	for e := 1; e <= oldEras; e++ {
		for _, actor := range actors {
			a := w.activate(s, actor)
			var last <-chan error
			for i := range oldIDsAnEra {
				last = w.begin(a, &journal.Turn{Record: &pb.Record{Id: oldID(e, i)}, Output: app.Output{Reply: secret("reply")}})
			}
			w.Must(<-last)
		}
		time.Sleep(era)
	}
	return s
}

// wantInherited lets every ring come round twice with ids that do expire, and then looks for the old ones.
func (w world) wantInherited(s *journal.Session, actor ident.Actor) {
	w.t.Helper()
	a := w.activate(s, actor)
	for i := range 8 {
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint("new-", s.Token(), "-", i)}}))
		time.Sleep(3 * era)
	}
	if r, err := a.Receipt(fmt.Sprint("new-", s.Token(), "-0")); r != nil || err != nil {
		w.t.Errorf("an id that was to expire has the receipt %v, %v", r, err)
	}
	for i := range 20 { // so that the filter answers for the rest
		_, err := a.Receipt(fmt.Sprint("old-never-", i))
		w.Must(err)
	}
	for e := 1; e <= oldEras; e++ {
		for i := range oldIDsAnEra {
			r, err := a.Receipt(oldID(e, i))
			if w.Must(err); (r != nil) != (e >= 4) {
				w.t.Fatalf("%s has the receipt %v for %s", actor, r, oldID(e, i))
			}
		}
	}
}

func TestInheritedIdsOutlastFailoversAndSplits(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		low, high := actorIn(lowerHalf, 0), actorIn(upperHalf, 0)
		w.bequeath(low, high)
		w.Nodes[2].Crash() // and so applies the last of the old entries again
		w.Nodes[2].Restart()
		s, log := w.host(w.Nodes[1], sevenEras)
		w.wantInherited(s, low)
		w.Must(log.Split(t.Context(), upperHalf.Start, upperShard))
		w.wantInherited(w.hostOf(w.Nodes[2], upperShard, sevenEras), high)
	})
}

func TestInheritedIdsOutlastARestore(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		var pages []api.Rows
		var cut api.Cut
		synctest.Test(t, func(t *testing.T) {
			machine := new(journal.Machine)
			w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: machine}), t}
			machine.Cuts = journal.NewCuts(w.Nodes[0].Disk.DB, func(err error) { t.Error(err) })
			defer machine.Cuts.Close()
			s := w.bequeath(box)
			if upgraded {
				s, _ = w.host(w.Nodes[0], sevenEras)
				w.wantInherited(s, box)
			}
			_, err := s.Mark(t.Context(), 1)
			w.Must(err)
			pages, cut = readAll(w, machine.Cuts, 1), machine.Cuts.Hold(1)[0]
		})
		synctest.Test(t, func(t *testing.T) {
			w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t}
			for _, page := range pages {
				w.Must(journal.Load(t.Context(), w.Prefer(w.Nodes[0], rig.Shard), api.Cargo{Rows: page, AgeMs: cut.AgeMs}))
			}
			s, _ := w.host(w.Nodes[0], sevenEras)
			w.wantInherited(s, box)
		})
	}
}

func TestErasureRedactsInheritedIdsAndKeepsThem(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		w.bequeath(box)
		s, _ := w.host(w.Nodes[0], sevenEras)
		go s.Maintain()
		w.Must(<-w.begin(w.activate(s, box), erasing()))
		w.wantInherited(s, box)
		if left := w.secretsInRows(w.Nodes[0]); len(left) > 0 {
			t.Errorf("the rows still have %v", left)
		}
	})
}

func TestInheritedIdsOutlastASnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shortLog := func(c *replication.Config) { c.LogBytes = 4 << 10 }
		w := world{rig.New(t, rig.Config{Nodes: 3, Replicas: 3, Machine: journal.Machine{}, Tune: shortLog}), t}
		behind := w.Nodes[2]
		w.Prefer(behind, rig.Shard)
		w.Prefer(w.Nodes[0], rig.Shard)
		behind.Crash()
		w.bequeath(box)
		s, _ := w.host(w.Nodes[1], sevenEras)
		w.wantInherited(s, box)
		behind.Restart()
		s, _ = w.host(behind, sevenEras)
		if behind.Metric("keelhaul_replication_snapshots_installed_total") == 0 {
			t.Fatal("the replica caught up without a snapshot")
		}
		w.wantInherited(s, box)
	})
}

func TestInheritedIdsGoWithTheOthersAfterAnEnd(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		w.bequeath(box)
		first, log := w.host(w.Nodes[0], sevenEras)
		config := first.Config
		config.Log, config.Keeping = log.Lead, map[string]app.Keeping{box.Type: {IDsAfterEnd: era}}
		s, err := journal.Fence(t.Context(), config)
		w.Must(err)
		defer s.Close()
		go s.NewIDExpiry(w.visitor(s, func([]*journal.Visit) {})).Run()
		w.Must(<-w.begin(w.activate(s, box), &journal.Turn{KeepID: true, Record: &pb.Record{Id: "end"}, Output: app.Output{Ends: true}}))
		ids := []string{"end"}
		for e := 4; e <= oldEras; e++ {
			for i := range oldIDsAnEra {
				ids = append(ids, oldID(e, i))
			}
		}
		time.Sleep(sevenEras - era)
		for _, id := range ids {
			if r, err := w.activate(s, box).Receipt(id); r == nil || err != nil {
				t.Fatalf("before its time, %s has the receipt %v, %v", id, r, err)
			}
		}
		time.Sleep(2 * era)
		for _, id := range ids {
			if r, err := w.activate(s, box).Receipt(id); r != nil || err != nil {
				t.Fatalf("%s still has the receipt %v, %v", id, r, err)
			}
		}
	})
}
