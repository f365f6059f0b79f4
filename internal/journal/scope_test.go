package journal_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

var oneScope = &pb.Scope{Id: app.Cause(nil).Then(0, "message")}

// sendInScope has an actor take a turn of a scope. path stands for all that its cause has, such as a timer's name.
func (w world) sendInScope(a *journal.Actor, scope *pb.Scope, path string, sends ...app.Send) []journal.Sent {
	turn := &journal.Turn{Record: &pb.Record{}, Cause: app.Cause(nil).Then(0, path), Scope: scope, Output: app.Output{Sends: sends}}
	w.Must(<-w.begin(a, turn))
	return turn.Mail
}

// The turns that a receiver has lost had counted their calls. The next mail is other mail, and must not have their keys.
func TestReceiverThatHasLostMailGoesOnInANewScope(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		s, _ := w.host(n, week)
		w.Must(n.Store.Recover(rig.Shard, s.Range(), 2, 1))
		s, _ = w.host(n, week)
		a := w.activate(s, acme)
		var ids []string
		for _, number := range []uint64{1, 2, 4, 5} {
			p := journal.Piece{Number: number, Scope: &pb.Scope{Id: oneScope.Id, Earlier: 1}, Record: &pb.Record{From: box.String()}}
			scope, _, err := a.ScopeOf(p)
			w.Must(err)
			ids = append(ids, string(scope.Id))
			w.Must(<-w.append(a.PrepareAside(journal.Drop(p, false))))
		}
		if ids[0] != ids[1] || ids[1] == ids[2] || ids[2] != ids[3] {
			t.Errorf("two pieces before the gap and two after it have the scopes %x", ids)
		}
	})
}

// A turn is lost to a forced recovery, and taken again it mails another actor. The first receiver lives on.
func TestSoleReceiversHaveScopesOfTheirOwn(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		scopeFor := func(receiver string) []byte {
			sender := w.activate(s, ident.Actor{Type: "life", Key: receiver}) // each is another life of one sender
			return w.sendInScope(sender, oneScope, "turn", app.Send{To: ident.Actor{Type: "carrier", Key: receiver}, Message: "book"})[0].Scope.Id
		}
		if bytes.Equal(scopeFor("north"), scopeFor("south")) {
			t.Error("two actors have one scope, and so their equal calls have one key")
		}
	})
}

func TestNoTwoActorsHaveOneScope(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, owners := w.activate(s, box), map[string]ident.Actor{}
		for i, keys := range []string{"a", "b", "a", "a b", "c c", "b"} {
			var sends []app.Send
			for _, key := range strings.Fields(keys) {
				sends = append(sends, app.Send{To: ident.Actor{Type: "account", Key: key}, Message: "charge"})
			}
			for _, m := range w.sendInScope(a, oneScope, fmt.Sprint(i), sends...) {
				if owner, ok := owners[string(m.Scope.Id)]; ok && owner != m.To {
					t.Errorf("%v has the scope of %v", m.To, owner)
				}
				owners[string(m.Scope.Id)] = m.To
			}
		}
	})
}

// Scopes do not count against a handler's output, so they need room beside it.
func TestFullestTurnHasRoomForItsScopes(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		const all = limits.Output / 276
		for _, n := range []struct{ sends, timers int }{{all, 0}, {0, all}, {all / 2, all / 2}} {
			var out app.Output
			for i := range n.sends {
				out.Sends = append(out.Sends, app.Send{To: ident.Actor{Type: "a", Key: fmt.Sprint(i)}, Message: longestName})
			}
			for i := range n.timers {
				out.Timers = append(out.Timers, app.Timer{Name: fmt.Sprint(i), DueMs: 1 << 42, Message: longestName})
			}
			out.Rows = []*app.Row{{Name: "rest"}}
			out.Rows[0].Value = make([]byte, limits.Output-out.Size())
			record := &pb.Record{Trace: strings.Repeat("0", 55), Body: make([]byte, 2*limits.Body)} // as a sequel has, with its result
			d, err := a.Prepare(&journal.Turn{Record: record, Output: out, Cause: make(app.Cause, 40), Scope: oneScope, Root: journal.InheritedRoot(nil)})
			if w.Must(err); d.Size()-len(record.Body) > out.Size()+out.SizeOfScopes() {
				t.Errorf("%+v count as %d bytes, and take %d", n, out.Size()+out.SizeOfScopes(), d.Size()-len(record.Body))
			}
		}
	})
}
