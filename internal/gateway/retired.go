package gateway

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A message that this release takes from no client may have been taken by another release, and its sender
// may be retrying. So it is not rejected until its actor's host has looked for the id.

// Receipts looks up the answers that messages have had.
type Receipts interface {
	// FirstAnswer is like [Actors.Send], but applies nothing: a message that has had no turn gets [api.CodeNotFound].
	FirstAnswer(s *api.Send, deadline time.Time, done func(api.Result))
}

// maxNameBytes is far more than any release's type or message name has.
const maxNameBytes = 256

// mayHaveBeenTaken reports whether some release could have applied a send.
func mayHaveBeenTaken(s *api.Send) bool {
	fit := func(name string) bool { return name != "" && len(name) <= maxNameBytes && utf8.ValidString(name) }
	return fit(s.Type) && fit(s.Message) && !strings.Contains(s.Type, "/") && api.ValidID(s.ID) && checkKey(s.Key) == nil
}

// errNotLookedUp is no 503, which would say that this attempt may yet be applied. A client would
// then hold a misspelt message in doubt, and its later ones behind it.
var errNotLookedUp = api.Errorf(api.CodeOverloaded, "this node's program takes no such message from clients, and has not applied it; "+
	"the actor's host has not said whether another release once applied this id, so check the names, or retry")

// answerRetired gives a send its first answer, or else its rejection.
func (g *Gateway) answerRetired(s *api.Send, deadline time.Time, done func(api.Result)) {
	g.Receipts.FirstAnswer(s, deadline, func(r api.Result) {
		if r.Err != nil && r.Err.Code == api.CodeNotFound {
			r.Err = s.Rejection
		} else if r.Err != nil && r.Err.Code == api.CodeUnavailable {
			r.Err = errNotLookedUp
		}
		done(r)
	})
}
