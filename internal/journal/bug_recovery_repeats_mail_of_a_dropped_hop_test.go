package journal_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// relay has an actor mail as many with made-up keys, which each pass the work on through two more. It returns what reaches acme.
func (w world) relay(s *journal.Session, from ident.Actor, scope *pb.Scope, keys ...string) (pieces []journal.Piece) {
	var sends []app.Send
	for _, key := range keys {
		sends = append(sends, app.Send{To: ident.Actor{Type: "agent", Key: key}})
	}
	for i, m := range w.sendInScope(w.activate(s, from), scope, keys[0], sends...) {
		for _, to := range []ident.Actor{{Type: "second", Key: keys[i]}, {Type: "third", Key: keys[i]}, acme} {
			m = w.sendInScope(w.activate(s, m.To), m.Scope, keys[i], app.Send{To: to, Message: "charge"})[0]
		}
		pieces = append(pieces, journal.Piece{Number: m.Number, Cause: m.Cause, Scope: m.Scope, Record: &pb.Record{From: m.From.String(), Message: m.Message}})
	}
	return pieces
}

// The turn that is lost is not of the client's actor, and three actors with made-up keys lie between it and the receiver.
func TestBugRecoveryRepeatsMailOfADroppedHop(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		receiver := w.activate(s, acme)
		scope := w.sendInScope(w.activate(s, box), oneScope, "", app.Send{To: ident.Actor{Type: "lost", Key: "0"}})[0].Scope
		want := func(want journal.Likeness, life int, keys ...string) {
			t.Helper()
			from := ident.Actor{Type: "lost", Key: fmt.Sprint(life)} // an actor for each life, since neither has the other's rows
			for i, p := range w.relay(s, from, scope, keys...) {
				if got, err := receiver.Resent(p); got != want || err != nil {
					t.Errorf("the work of %s is judged %v, want %v: %v", keys[i], got, want, err)
				}
				w.Must(<-w.append(receiver.PrepareAside(journal.Drop(p, false))))
			}
		}
		want(journal.Fresh, 0, "first", "its sibling")
		want(journal.Fresh, 0, "a later turn")
		want(journal.Doubtful, 1, "the first again", "its sibling again")
		want(journal.Doubtful, 1, "the later turn again")
		want(journal.Fresh, 1, "a turn that was not lost")
	})
}

// Outlines go only with the widest trails, and in the room that is left for those.
func TestTurnHasRoomForItsOutlines(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		hop := &pb.Hop{Id: 1, Epoch: 1<<21 - 1, Turn: 1<<28 - 1, AnyId: 1, AnyTurn: 1<<28 - 1}
		var sends, timers app.Output
		for i := range app.MaxTurnRows / 8 {
			sends.Sends = append(sends.Sends, app.Send{To: ident.Actor{Type: "a", Key: fmt.Sprint(i)}, Message: fmt.Sprint("m", i)})
			timers.Timers = append(timers.Timers, app.Timer{Name: fmt.Sprint(i), DueMs: 1 << 42, Message: longestName})
		}
		for _, out := range []app.Output{sends, timers} {
			scope := &pb.Scope{Id: oneScope.Id, Trail: []*pb.Hop{hop, hop, hop, hop}, Outline: 1}
			d, err := w.activate(s, box).Prepare(&journal.Turn{Record: &pb.Record{Trace: strings.Repeat("0", 55)}, Output: out, Cause: make(app.Cause, 40), Scope: scope})
			if w.Must(err); d.Size() > out.Size()+out.SizeOfScopes() {
				t.Errorf("%d sends and %d timers count as %d bytes, and take %d", len(out.Sends), len(out.Timers), out.Size()+out.SizeOfScopes(), d.Size())
			}
		}
	})
}
