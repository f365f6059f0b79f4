//go:build openbugs

package journal_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The recovered actor first takes a turn whose mail goes elsewhere, so the repeat has numbers that are new.
func TestBugRecoveryRepeatsMailOffItsTrail(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		receiver := w.activate(s, acme)
		var likeness journal.Likeness
		for epoch := range uint32(2) {
			from := ident.Actor{Type: "lost", Key: fmt.Sprint(epoch)} // an actor for each life, since neither has the other's rows
			sender := w.activate(s, from)
			for range epoch {
				w.sendInScope(sender, oneScope, "another", app.Send{To: ident.Actor{Type: "agent", Key: "for other work"}})
			}
			m := w.sendInScope(sender, oneScope, "", app.Send{To: ident.Actor{Type: "agent", Key: from.Key}})[0]
			m.Scope.Trail[0].Epoch = epoch
			m = w.sendInScope(w.activate(s, m.To), m.Scope, from.Key, app.Send{To: acme, Message: "charge"})[0]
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
