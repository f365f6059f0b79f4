package checker

import (
	"net/http"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// checkCommitted holds every answer against the final journal. What is
// committed stays, so a reply, refusal, state or journal page that differs from
// it showed something that was not committed, or that was lost since.
func checkCommitted(x *index, v *Verdict) {
	for _, a := range x.actors {
		for _, m := range a.messages {
			for _, s := range m.attempts {
				if !s.Served() {
					continue
				}
				v.Checked++
				if !a.bearsOutSend(s) {
					v.violate(a.name, "the answer %s is not the journal's turn %s", show(s), show(a.turn(s.Position)))
				}
			}
		}
		for _, r := range a.reads {
			v.Checked++
			if !a.bearsOutRead(r) {
				v.violate(a.name, "the read %s shows what the journal of %d turns does not", show(r), len(a.turns))
			}
		}
	}
}

func (a *actor) bearsOutSend(s *Send) bool {
	t := a.turn(s.Position)
	switch {
	case t == nil || t.ID != s.ID:
		return false
	case s.Status == http.StatusOK:
		return t.Outcome == api.Applied && t.Token == s.Token && a.states[s.Position].Events == s.Events
	}
	return t.Outcome == api.Refused
}

func (a *actor) bearsOutRead(r *Read) bool {
	if r.Position > ident.Position(len(a.turns)) {
		return false
	}
	for _, shown := range r.Turns {
		if t := a.turn(shown.Position); t == nil || *t != shown {
			return false
		}
	}
	return len(r.Turns) > 0 || r.State == a.states[r.Position]
}
