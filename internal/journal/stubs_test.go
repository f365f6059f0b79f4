package journal_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An answer that nobody waits for comes under a number that has been consumed.
func TestStubsTellAnswersFromOtherMailOnceTheVersionHasRisen(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a := w.activate(s, acme)
		answer := &pb.Record{From: box.String(), Exchange: "q", Result: &pb.Result{Ending: uint32(app.Replied)}}
		charge := &pb.Record{From: box.String(), Message: "charge"}
		for i, c := range []struct {
			version   uint32
			consumed  *pb.Record
			displaced bool
		}{{3, answer, false}, {3, charge, false}, {4, answer, false}, {4, charge, false}, {5, answer, false}, {5, charge, true}} {
			s.ClusterVersion = func() uint32 { return c.version }
			number := uint64(i + 1)
			w.Must(<-w.append(a.PrepareAside(journal.Drop(journal.Piece{Number: number, Cause: app.Cause(nil).Then(number), Record: c.consumed}, false))))
			if displaced, err := a.Displaced(journal.Piece{Number: number, Record: answer}); displaced != c.displaced || err != nil {
				t.Errorf("%+v: displaced is %v (%v)", c, displaced, err)
			}
		}
	})
}
