package journal_test

import (
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A parked message may be large, and thousands of actors retry theirs at once.
func TestBugParkedReadsAreUnbounded(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		w.Must(<-w.append(w.activate(s, acme).PrepareAside(journal.Park(&pb.Stuck{Record: &pb.Record{From: box.String()}, Number: 1}))))
		synctest.Wait()
		s.Reads = admission.NewPlaces(1)
		s.Reads.Take(nil) // another read has the only place
		read := make(chan []*pb.Stuck, 1)
		go func() {
			page, _, _ := s.ParkedOf(acme, "", 10)
			read <- page
		}()
		if synctest.Wait(); len(read) > 0 {
			t.Error("the parked messages were read without a place")
		}
		s.Reads.Release()
		if page := <-read; len(page) != 1 {
			t.Errorf("%d were read", len(page))
		}
	})
}
