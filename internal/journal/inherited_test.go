package journal_test

import (
	"context"
	"fmt"
	"strings"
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

// A gateway of cluster version 2 passed on a batch's id with its padding. The same id in a header
// arrives without it, and must be known for a repeat after the upgrade: at once, and for good.
func TestBugOldPaddedIDAppliesTwice(t *testing.T) {
	padded := []string{"INV-812   ", "  INV-813", "\t INV-814 \t", "zz  top "}
	for _, keep := range []bool{false, true} {
		inSubworld(t, fmt.Sprint("keep=", keep), 3, func(t *testing.T, w world) {
			a := w.activate(w.bequeath(box), box)
			for i := range 1100 { // more than a page of the search
				w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint("A", i)}, KeepID: keep})
			}
			for _, id := range append([]string{"INV-815 x"}, padded...) {
				w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: id}, KeepID: keep}))
			}
			for _, n := range w.Nodes[1:] {
				s, _ := w.host(n, sevenEras)
				for _, surveyed := range []bool{false, true} {
					if surveyed {
						go s.Maintain()
						time.Sleep(2 * sevenEras)
					}
					a := w.activate(s, box)
					for i := range 20 { // so that the filter answers for the rest
						if r, err := a.Receipt(fmt.Sprint("INV-", 815+i)); r != nil || err != nil {
							t.Errorf("a new id has the receipt %v, %v", r, err)
						}
					}
					for i, id := range padded {
						if r, err := a.Receipt(strings.TrimSpace(id)); r.GetPosition() != uint64(int(a.Position())-len(padded)+i+1) {
							t.Errorf("without its padding, %q has the receipt %v, %v", id, r, err)
						}
					}
				}
			}
		})
	}
}

// Only a shard that may have a padded id pays for the seeks.
func TestShardIsSearchedOnceForPaddedIDs(t *testing.T) {
	for id, want := range map[string]pb.Padding{"zz": pb.Padding_NO_ID_PADDED, "zz ": pb.Padding_SOME_ID_PADDED} {
		inSubworld(t, want.String(), 1, func(t *testing.T, w world) {
			a := w.activate(w.bequeath(box), box)
			for i := range 1100 {
				w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint("A", i)}})
			}
			w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: id}}))
			s, _ := w.host(w.Nodes[0], sevenEras)
			go s.Maintain()
			time.Sleep(time.Second)
			if s, _ = w.host(w.Nodes[0], sevenEras); s.Padding() != want {
				t.Errorf("with the id %q, the next host is told %v", id, s.Padding())
			}
		})
	}
	inSubworld(t, "stubs", 1, func(t *testing.T, w world) {
		a := w.activate(w.bequeath(box), box)
		for i := range uint64(1100) { // their names end in a blank
			w.append(a.PrepareAside(journal.PutInherited(fmt.Sprintf("\x00%015d ", i), nil)))
		}
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: "zz"}}))
		s, _ := w.host(w.Nodes[0], sevenEras)
		go s.Maintain()
		time.Sleep(time.Second)
		if s.Padding() != pb.Padding_NO_ID_PADDED {
			t.Errorf("a shard that has had mail has %v", s.Padding())
		}
	})
	inSubworld(t, "new", 1, func(t *testing.T, w world) {
		if s, _ := w.host(w.Nodes[0], sevenEras); s.Padding() != pb.Padding_NO_ID_PADDED {
			t.Errorf("a new shard has %v", s.Padding())
		}
	})
}

func inSubworld(t *testing.T, name string, nodes int, test func(*testing.T, world)) {
	t.Run(name, func(t *testing.T) { inWorld(t, nodes, test) })
}

// A receipt from before cluster version 3 has only the first half of its body's hash, which these two share.
func TestBugOldReceiptIsCheckedAgainstTheHistory(t *testing.T) {
	body := []byte(`{"Line":"aphoghcgjcgbengp"}`)
	crafted := []byte(`{"Line":"dknbljnbclhpcpga"}`)
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], sevenEras)
		a := w.activate(s, box)
		for _, r := range []*pb.Record{{Id: "kept", Message: "line", Body: body}, {Id: "erased", Message: "line", Erased: true}} {
			w.Must(<-w.begin(a, &journal.Turn{Record: r, Fingerprint: journal.Digest{journal.Fingerprint("line", body)[0]}, KeepID: true}))
		}
		want := func(id string, body []byte, want bool) {
			t.Helper()
			r, err := a.Receipt(id)
			w.Must(err)
			if got, err := a.Repeats("line", body, r); got != want || err != nil {
				t.Errorf("under %q, %s is a repeat: %v, %v", id, body, got, err)
			}
		}
		want("kept", body, true)
		want("kept", crafted, false)
		want("erased", body, true)

		go s.Maintain()
		time.Sleep(sevenEras / 2)
		want("kept", crafted, false)
		time.Sleep(2 * sevenEras)
		if past, err := s.History(t.Context(), box, 1, 1); len(past) > 0 || err != nil {
			t.Fatalf("the history still has %v, %v", past, err)
		}
		want("kept", body, true)
	})
}
