//go:build openbugs

package journal_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The turn that is lost is not of the client's actor, and three actors with made-up keys lie between it and the receiver.
func TestBugRecoveryRepeatsMailOffItsTrail(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		receiver := w.activate(s, acme)
		var likeness journal.Likeness
		for epoch := range uint32(2) {
			from := ident.Actor{Type: "lost", Key: fmt.Sprint(epoch)} // an actor for each life, since neither has the other's rows
			m := w.sendInScope(w.activate(s, from), &pb.Scope{Id: oneScope.Id, Trail: []*pb.Hop{{Id: 1}}}, "", app.Send{To: ident.Actor{Type: "agent", Key: from.Key}})[0]
			m.Scope.Trail[1].Epoch = epoch
			for _, to := range []ident.Actor{{Type: "second", Key: from.Key}, {Type: "third", Key: from.Key}, acme} {
				m = w.sendInScope(w.activate(s, m.To), m.Scope, from.Key, app.Send{To: to, Message: "charge"})[0]
			}
			p := journal.Piece{Number: m.Number, Cause: m.Cause, Scope: m.Scope, Record: &pb.Record{From: m.From.String(), Message: m.Message}}
			var err error
			likeness, err = receiver.Resent(p)
			w.Must(err)
			w.Must(<-w.append(receiver.PrepareAside(journal.Drop(p, false))))
		}
		if likeness == journal.Fresh {
			t.Error("the repeat is taken for news")
		}
	})
}
