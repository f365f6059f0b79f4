package check

import "github.com/keelhaul/keelhaul/test/audit/record"

// fees: each fee is charged once, to its account, after it and in time.
func fees(j *judge) {
	type name struct {
		shipment string
		number   int64
	}
	booked, charged := map[name]*step{}, map[name]*step{}
	for s := range j.steps {
		switch {
		case s.Message == "customs_fee" && !s.refused:
			booked[name{s.Actor, s.state.Fees}] = s
		case s.Message == "charge":
			n := name{s.From, s.body.Number}
			j.that(charged[n] == nil && s.From == "shipment/"+s.body.Shipment, "charged twice, or by another sender", s)
			charged[n] = s
		}
	}
	for n, fee := range booked {
		c := charged[n]
		j.that(c != nil && c.Actor == "account/"+fee.body.Account && c.body.Cents == fee.body.Cents && c.TimeMs >= fee.TimeMs, "a fee without its charge", fee, c)
		if c != nil {
			j.timely(fee.Time(), c.Time(), "", fee, c)
		}
	}
	for n, c := range charged {
		j.that(booked[n] != nil, "a charge without a fee", c)
	}
}

// timers: a deadline fires once, neither early nor late, unless it is first replaced or cancelled.
func timers(j *judge) {
	for _, journal := range j.journals {
		set := map[string]*step{}
		for _, s := range journal {
			if s.Message != "set_deadline" && s.Message != "cancel_deadline" && s.Message != "deadline" {
				continue
			}
			before := set[s.body.Name]
			if s.Message == "deadline" {
				j.that(before != nil && s.Timer == s.body.Name && s.body.DueMs == before.body.DueMs && s.TimeMs >= s.body.DueMs,
					"fired early, twice or when not set", s, before)
			}
			if before != nil {
				j.timely(max(before.Time(), record.Time(before.body.DueMs)*record.Millisecond), s.Time(), "", before, s)
			}
			if delete(set, s.body.Name); s.Message == "set_deadline" {
				set[s.body.Name] = s
			}
		}
		for _, s := range set {
			j.that(false, "never fired", s)
		}
	}
}

// settle: each call keeps its key and has one sequel, and in the end the books
// agree with those of a provider that lied about its decisions as often as it could.
// A debit that a restore has lost comes again under its key, perhaps for another amount.
// If for less, the account may end with that much credit. A restored account has one debit at a time.
func settle(j *judge) {
	asked := map[string]*record.Event{} // the last request under each key
	for _, e := range j.of[record.Debit] {
		asked[e.ID] = e
	}
	for _, e := range j.of[record.Debit] {
		last := asked[e.ID]
		j.that(e.ID != "" && (e.Body == last.Body || e.Actor == last.Actor && j.mayBeLost(e)), "two debits under one key", e, last)
	}
	resumed := map[string]bool{}
	for _, journal := range j.journals {
		var settling, credit int64
		open := map[int64]int{} // calls, by their cents
		var waiting []int64     // the cents of settles that have no debit yet
		for _, s := range journal {
			switch s.Message {
			case "settle":
				cents := s.state.ChargedCents - s.state.SettledCents - settling
				for _, earlier := range waiting {
					cents -= earlier
				}
				if cents > 0 {
					waiting = append(waiting, cents)
				}
			case "debited":
				d, cents := j.debits[s.Exchange], s.body.Cents
				j.that(d != nil && d.Status != record.NoAnswer && d.Actor == s.Actor && asked[d.ID].Body.Fields().Cents == cents && d.Start.Ms() <= s.TimeMs &&
					open[cents] > 0 && !resumed[s.Exchange], "a result without its debit", s, d)
				if d != nil {
					credit += max(0, d.Body.Fields().Cents-cents)
				}
				resumed[s.Exchange] = true
				settling -= cents
				open[cents]--
			}
			restored := len(j.of[record.Restore]) > 0 && s.Time() >= j.of[record.Restore][0].Start
			for ; len(waiting) > 0 && (!restored || settling == 0); waiting = waiting[1:] {
				if cents := min(waiting[0], s.state.ChargedCents-s.state.SettledCents-settling); cents > 0 {
					settling += cents
					open[cents]++
				}
			}
		}
		if len(journal) > 0 {
			last := journal[len(journal)-1]
			surplus := last.state.SettledCents - last.state.ChargedCents
			j.that(settling == 0 && surplus >= 0 && surplus <= credit, "not collected", last, last.state)
		}
	}
	for key, d := range j.debits {
		j.that(resumed[key], "a debit that no account knows of", d)
	}
	lostDebits(j)
}

// lostDebits judges the debits that [lessRestored] leaves out. The provider has taken those, and their account
// knows nothing of it. So that must come to each of their keys again, before it takes anything under a new one.
func lostDebits(j *judge) {
	old, restored := eras(j.recorded)
	taken := func(e *record.Event) bool { return e.Status/100 == 2 }
	before := map[string]bool{}
	for _, e := range byKind(old)[record.Debit] {
		before[e.ID] = true
	}
	fresh := map[string]*record.Event{} // by account
	for _, e := range byKind(restored)[record.Debit] {
		if taken(e) && !before[e.ID] {
			fresh[e.Actor] = e
		}
	}
	for _, e := range byKind(old)[record.Debit] {
		if taken(e) {
			j.that(j.debits[e.ID] != nil || fresh[e.Actor] == nil, "a lost debit is collected again, under another key", e, fresh[e.Actor])
		}
	}
}
