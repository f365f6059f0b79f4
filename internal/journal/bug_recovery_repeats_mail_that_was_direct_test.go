package journal_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Turns of one scope have a fee booked, directly or by way of a clerk. In a new epoch the sender
// has either lost them all, or none, as after a restore.
func TestBugRecoveryRepeatsMailThatWasDirect(t *testing.T) {
	type turn struct {
		epoch  uint32
		direct bool
		want   journal.Likeness
	}
	const fresh, doubtful = journal.Fresh, journal.Doubtful
	for name, c := range map[string]struct {
		lost  bool
		turns []turn
	}{
		"direct and then by a clerk": {true, []turn{{0, true, fresh}, {1, false, doubtful}}},
		"by a clerk and then direct": {true, []turn{{0, false, fresh}, {1, true, doubtful}}},
		"the clerk is late":          {true, []turn{{1, true, fresh}, {0, false, doubtful}}},
		"a retry is for one turn":    {true, []turn{{0, false, fresh}, {0, false, fresh}, {1, true, doubtful}, {1, true, doubtful}, {1, true, fresh}}},
		"nothing is lost":            {false, []turn{{0, true, fresh}, {0, false, fresh}, {1, true, fresh}, {1, false, fresh}, {2, true, fresh}}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.host(w.Nodes[0], week)
				receiver, charge := w.activate(s, acme), app.Send{To: acme, Message: "charge"}
				for i, turn := range c.turns {
					from, send := box, charge
					if c.lost {
						from = ident.Actor{Type: "lost", Key: fmt.Sprint(turn.epoch)}
					}
					if !turn.direct {
						send = app.Send{To: ident.Actor{Type: "clerk", Key: "1"}, Message: "work"}
					}
					m := w.sendInScope(w.activate(s, from), oneScope, "", send)[0]
					m.Scope.Trail[0].Epoch = turn.epoch
					if !turn.direct {
						m = w.sendInScope(w.activate(s, m.To), m.Scope, "", charge)[0]
					}
					p := journal.Piece{Number: m.Number, Scope: m.Scope, Record: &pb.Record{From: m.From.String(), Message: m.Message}}
					if got, err := receiver.Resent(p); got != turn.want || err != nil {
						t.Errorf("turn %d: likeness %v, %v; want %v", i, got, err, turn.want)
					}
					p.News = turn.want == doubtful
					w.Must(<-w.append(receiver.PrepareAside(journal.Drop(p, false))))
				}
			})
		})
	}
}
