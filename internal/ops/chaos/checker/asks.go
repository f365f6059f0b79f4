package checker

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// question is a credit check's turn at its account.
type question struct {
	account string
	*Turn
}

// checkAsks follows each booking's question to its account and back. The question
// has one turn there, even if the asker gave up, and the asker has one sequel:
// with that turn's answer, or with a time-out that was not early.
func checkAsks(x *index, v *Verdict) {
	questions := map[string]question{}
	for _, a := range x.actors {
		for i, t := range a.turns {
			if t.Message != CreditCheck {
				continue
			}
			if first, ok := questions[t.Exchange]; ok {
				v.violate(a.name, "the question at position %d was asked again at %d", first.Position, t.Position)
			}
			questions[t.Exchange] = question{a.name, &a.turns[i]}
		}
	}

	for _, a := range x.actors {
		var asked *Turn // a booking waits for one answer at a time
		for i := range a.turns {
			switch t := &a.turns[i]; {
			case t.Message == Book && t.Outcome == api.Applied:
				v.Checked++
				asked = t
			case t.Message == CreditChecked && asked == nil:
				v.violate(a.name, "it was resumed by %s, with no question open", show(t))
			case t.Message == CreditChecked:
				checkAsk(x, v, a, asked, t, questions[t.Exchange])
				delete(questions, t.Exchange)
				asked = nil
			}
		}
		if asked != nil {
			v.violate(a.name, "the question of position %d got neither an answer nor a time-out", asked.Position)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(questions)) {
		v.violate(questions[id].account, "no committed ask explains the question %s", show(questions[id].Turn))
	}
}

func checkAsk(x *index, v *Verdict, a *actor, asked, sequel *Turn, q question) {
	if q.Turn == nil || q.From != a.name || q.account != "account/"+asked.Body.Account || q.Body.Cents != asked.Body.FreightCents {
		v.violate(a.name, "the question that %s ends never reached account/%s, or was another's", show(sequel), asked.Body.Account)
		return
	}
	dueMs := asked.TimeMs + asked.Body.QuoteMs
	switch answer := map[api.Outcome]Ending{api.Applied: replied, api.Refused: refused}[q.Outcome]; {
	case sequel.Result == timedOut && sequel.TimeMs < dueMs:
		v.violate(a.name, "turn %s times out %d ms early by its host's clock", show(sequel), dueMs-sequel.TimeMs)
	case sequel.Result != timedOut && sequel.Result != answer:
		v.violate(a.name, "turn %s is not the answer of %s", show(sequel), show(q.Turn))
	}
	if delay, late := x.lateByWallClock(v, asked.TimeMs, q.TimeMs, a.name, q.account); late {
		v.violate(a.name, "the question of position %d took %v to reach %s", asked.Position, delay, q.account)
	}
	if delay, late := x.lateByWallClock(v, min(q.TimeMs, dueMs), sequel.TimeMs, a.name, q.account); late {
		v.violate(a.name, "turn %s came %v after its answer or its time-out", show(sequel), delay)
	}
}
