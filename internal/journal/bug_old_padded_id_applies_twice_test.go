package journal_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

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
