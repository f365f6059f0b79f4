package checker

// checkOrder checks the two kinds of sender that a history shows: a chain of
// Keelhaul-After, and a shipment that sends charges to an account.
func checkOrder(x *index, v *Verdict) {
	for _, a := range x.actors {
		checkChains(a, v)
		checkCharges(a, v)
	}
}

func checkChains(a *actor, v *Verdict) {
	for _, m := range a.messages {
		if len(m.turns) == 0 {
			continue
		}
		// After is no part of a message's identity, so attempts may differ in it.
		// The turn is in order if it is so for any attempt that may have caused it.
		t, after, met := m.turns[0], "", false
		for _, s := range m.attempts {
			if s.mayHaveCaused(t) {
				after = max(after, s.After)
				met = met || s.After == "" || a.appliedBefore(s.After, t)
			}
		}
		if after == "" {
			continue
		}
		v.Checked++
		if !met {
			v.violate(a.name, "%q was applied at position %d, but its predecessor %q was not applied by then", m.id, t.Position, after)
		}
	}
}

func (a *actor) appliedBefore(id string, t *Turn) bool {
	m := a.byID[id]
	return m != nil && len(m.turns) > 0 && m.turns[0].Position < t.Position
}

// checkCharges relies on a shipment numbering its fees. The numbers that one
// account sees may have gaps, since other fees go to other accounts.
func checkCharges(a *actor, v *Verdict) {
	latest := map[string]int64{}
	for _, t := range a.turns {
		if t.Message != Charge {
			continue
		}
		if previous, ok := latest[t.From]; ok {
			v.Checked++
			if t.Body.Number < previous {
				v.violate(a.name, "charge %d of %s came after charge %d, at position %d", t.Body.Number, t.From, previous, t.Position)
			}
		}
		latest[t.From] = t.Body.Number
	}
}
