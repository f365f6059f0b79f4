package checker

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Debit is one request that reached the payment provider.
type Debit struct {
	Key     string `json:"key"`
	Account string `json:"account"`
	Cents   int64  `json:"cents"`
	TimeMs  int64  `json:"time_ms"`
	// Once the provider has decided on a key, one of these is set on each request with it.
	Paid     bool `json:"paid,omitzero"`
	Declined bool `json:"declined,omitzero"`
}

// checkCalls holds the provider's books against the accounts' journals. Each
// settle that found something open must pair off with one key at the provider,
// and one sequel that knows what the provider did. A key that changed between
// attempts, or left before its turn was committed, has no sequel.
func checkCalls(x *index, v *Verdict) {
	checkHolds(x, v)
	attempts := map[string][]Debit{}
	for _, d := range x.Debits {
		attempts[d.Key] = append(attempts[d.Key], d)
	}
	for _, a := range x.actors {
		open := map[int64][]*Turn{} // settles that wait, by amount, oldest first
		for i := range a.turns {
			t := &a.turns[i]
			cents := a.states[i+1].SettlingCents - a.states[i].SettlingCents
			if t.Message == Debited && t.Outcome == api.Applied {
				cents += t.Body.Cents // it may make the debit of a settle that has waited
			}
			if t.Message == Debited {
				settles := open[t.Body.Cents]
				if len(settles) == 0 {
					v.violate(a.name, "no settle waits for the result %s", show(t))
					continue
				}
				checkCall(x, v, a, settles[0], t, attempts[t.Exchange])
				open[t.Body.Cents] = settles[1:]
				delete(attempts, t.Exchange)
			}
			if cents > 0 {
				v.Checked++
				open[cents] = append(open[cents], t)
			}
		}
		for _, cents := range slices.Sorted(maps.Keys(open)) {
			for _, t := range open[cents] {
				v.violate(a.name, "the settle at position %d never got a result", t.Position)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(attempts)) {
		d := attempts[key][len(attempts[key])-1]
		v.violate("account/"+d.Account, "the provider got %s, which no committed call explains", show(d))
	}
}

func checkCall(x *index, v *Verdict, a *actor, settle, sequel *Turn, attempts []Debit) {
	if len(attempts) == 0 {
		v.violate(a.name, "the key of the result %s never reached the provider, or is another call's", show(sequel))
		return
	}
	for _, d := range attempts {
		if "account/"+d.Account != a.name || d.Cents != sequel.Body.Cents {
			v.violate(a.name, "the key of its debit of %d cents was also used for %s", sequel.Body.Cents, show(d))
			return
		}
	}
	if last := attempts[len(attempts)-1]; !(last.Paid && sequel.Result == replied || last.Declined && sequel.Result == refused) {
		v.violate(a.name, "the result %s is not what the provider did: %s", show(sequel), show(last))
	}
	wait := span{x.offset(settle.TimeMs) + x.ClockError, x.offset(attempts[0].TimeMs) - x.ClockError}
	delay := x.unexcusedApartFrom(wait, x.held(), a.name)
	v.WorstMs = max(v.WorstMs, delay.Milliseconds())
	if delay > ResumeWithin {
		v.violate(a.name, "the settle at position %d took %v to reach the provider", settle.Position, delay)
	}
}
