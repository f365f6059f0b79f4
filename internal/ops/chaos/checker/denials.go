package checker

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// checkDenials treats as reads the errors that speak of the actor's state. A 425 says
// that a message and its predecessor have had no turn, and a 500 that a message has
// had none. Either is stale if such a turn had been shown before the request was made.
func checkDenials(a *actor, v *Verdict) {
	for _, m := range a.messages {
		for _, s := range m.attempts {
			var denied []string
			switch s.Code {
			case api.CodePredecessorMissing:
				denied = []string{s.After, s.ID}
			case api.CodeHandlerFailed:
				denied = []string{s.ID}
			}
			for _, id := range denied {
				if at := a.shownApplied(id); at < s.Call {
					v.violate(a.name, "%s answered %s to %q at %v, though the turn of %q had been shown at %v", s.Node, s.Code, s.ID, s.Call, id, at)
					break
				}
			}
		}
	}
}

// shownApplied returns when a client could first know that an id has had its turn.
func (a *actor) shownApplied(id string) time.Duration {
	if m := a.byID[id]; m != nil && len(m.turns) > 0 {
		return a.shownAt(m.turns[0].Position)
	}
	return never
}
