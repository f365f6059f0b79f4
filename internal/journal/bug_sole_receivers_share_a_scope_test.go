package journal_test

import (
	"bytes"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A turn is lost to a forced recovery, and taken again it mails another actor. The first receiver lives on.
func TestBugSoleReceiversShareAScope(t *testing.T) {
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
