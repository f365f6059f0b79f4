package checker

import (
	"net/http"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// checkExactlyOnce counts each id's turns: one if it was acknowledged, none if
// every attempt was definitely rejected, and at most one otherwise. All of an
// id's answers must name that one turn.
func checkExactlyOnce(x *index, v *Verdict) {
	for _, a := range x.actors {
		for _, m := range a.messages {
			v.Checked++
			if len(m.turns) == 0 {
				checkNeverApplied(a, m, v)
			} else {
				checkApplied(a, m, v)
			}
		}
	}
}

func checkNeverApplied(a *actor, m *message, v *Verdict) {
	for _, s := range m.attempts {
		if s.Served() || s.Code == api.CodeIDReused {
			v.violate(a.name, "%q is lost: it is in no turn, yet %s answered %s", m.id, s.Node, show(s))
			return
		}
	}
}

func checkApplied(a *actor, m *message, v *Verdict) {
	t := m.turns[0]
	if len(m.turns) > 1 {
		v.violate(a.name, "%q was applied at position %d and again at %d", m.id, t.Position, m.turns[1].Position)
		return
	}
	if !slices.ContainsFunc(m.attempts, func(s *Send) bool { return s.mayHaveCaused(t) }) {
		v.violate(a.name, "turn %s applies what was never sent, or was definitely rejected", show(t))
	}
	firsts := 0
	for _, s := range m.attempts {
		switch {
		case s.Served() && !s.carries(t):
			v.violate(a.name, "%q names another message, yet its reuse was answered: %s", m.id, show(s))
		case s.Served() && s.Position != t.Position:
			v.violate(a.name, "%q is at position %d, but %s answered %d", m.id, t.Position, s.Node, s.Position)
		case s.Code == api.CodeIDReused && s.carries(t):
			v.violate(a.name, "a faithful repeat of %q was rejected as a reuse by %s", m.id, s.Node)
		}
		if s.Status == http.StatusOK && !s.Duplicate {
			firsts++
		}
	}
	// None is fine: the first answer may have been lost on its way.
	if firsts > 1 {
		v.violate(a.name, "%q got %d answers that each claimed to be the first", m.id, firsts)
	}
}
