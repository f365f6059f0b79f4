package checker

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// checkOneHistory reads each journal by itself. Positions have no gaps, tokens
// never fall, a token belongs to one node, and the turns add up to the final
// state. A stale host that got a write through breaks one of these.
func checkOneHistory(x *index, v *Verdict) {
	for _, a := range x.missing {
		v.violate(a.name, "its journal could not be collected")
	}
	for _, a := range x.actors {
		var last Turn
		for i, t := range a.turns {
			v.Checked++
			_, outcome := a.states[i].after(&a.turns[i])
			switch {
			case t.Position != last.Position+1:
				v.violate(a.name, "position %d follows %d", t.Position, last.Position)
			case t.Token < last.Token:
				v.violate(a.name, "the token falls from %d to %d at position %d", last.Token, t.Token, t.Position)
			case i > 0 && t.Token == last.Token && t.Node != last.Node:
				v.violate(a.name, "%s and %s both wrote under token %d, at position %d", last.Node, t.Node, t.Token, t.Position)
			case t.Outcome != outcome && t.Outcome != api.Skipped:
				v.violate(a.name, "turn %s should have been %s", show(t), outcome)
			}
			last = t
		}
		if want := a.states[len(a.turns)]; a.final.State != want || a.final.Position != ident.Position(len(a.turns)) {
			v.violate(a.name, "its %d turns add up to %s, but it ended at position %d as %s",
				len(a.turns), show(want), a.final.Position, show(a.final.State))
		}
	}
}
