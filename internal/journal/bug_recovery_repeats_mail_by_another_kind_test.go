package journal_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The turn that is taken again reaches the receiver through an actor of another type, or with a message of another name.
func TestBugRecoveryRepeatsMailOffItsTrailByAnotherKindOfMail(t *testing.T) {
	for name, again := range map[string]app.Send{
		"type": {To: ident.Actor{Type: "broker", Key: "1"}, Message: "go"},
		"name": {To: ident.Actor{Type: "agent", Key: "1"}, Message: "hurry"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.host(w.Nodes[0], week)
				receiver := w.activate(s, acme)
				var likeness journal.Likeness
				for epoch, send := range []app.Send{{To: ident.Actor{Type: "agent", Key: "0"}, Message: "go"}, again} {
					from := ident.Actor{Type: "lost", Key: fmt.Sprint(epoch)}
					m := w.sendInScope(w.activate(s, from), oneScope, "", send)[0]
					m.Scope.Trail[0].Epoch = uint32(epoch)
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
		})
	}
}

// A recovery that has lost nothing leaves each turn its own number, whatever kinds of mail they send.
func TestLaterTurnWithAnotherKindOfMailIsNews(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		from, receiver := w.activate(s, box), w.activate(s, acme)
		for epoch, kind := range []string{"agent", "broker"} {
			m := w.sendInScope(from, oneScope, "", app.Send{To: ident.Actor{Type: kind, Key: "1"}, Message: "go"})[0]
			m.Scope.Trail[0].Epoch = uint32(epoch)
			m = w.sendInScope(w.activate(s, m.To), m.Scope, kind, app.Send{To: acme, Message: "charge"})[0]
			p := journal.Piece{Number: m.Number, Cause: m.Cause, Scope: m.Scope, Record: &pb.Record{From: m.From.String(), Message: m.Message}}
			if likeness, err := receiver.Resent(p); likeness != journal.Fresh || err != nil {
				t.Errorf("the mail of the %s is doubted: %v", kind, err)
			}
			w.Must(<-w.append(receiver.PrepareAside(journal.Drop(p, false))))
		}
	})
}
