package journal_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The replicas that were lost had gone on to mail 10. Copies of 2 and 7 were still on their way.
func TestBugLateDeliveryBlocksMailAfterRecovery(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		s, _ := w.host(n, week)
		w.Must(<-w.begin(w.activate(s, acme), &journal.Turn{Record: &pb.Record{From: box.String()}, Number: 1}))
		w.Must(n.Store.Recover(rig.Shard, s.Range(), 2, 1))
		recovered, _ := w.host(n, week)
		a := w.activate(recovered, acme)
		for _, number := range []uint64{2, 7, 11} {
			if standing, err := a.Expects(box.String(), number, true); standing != journal.Next || err != nil {
				t.Fatalf("mail %d, its sender's oldest, stands at %v, %v, and would for ever", number, standing, err)
			}
			w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{From: box.String()}, Number: number}))
		}
	})
}
