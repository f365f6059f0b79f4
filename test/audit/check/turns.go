package check

import (
	"net/http"
	"slices"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// causes are the attempts that could have led to a client's turn.
func (f *facts) causes(s *step) []*record.Event {
	var causes []*record.Event
	for _, e := range f.attempts[message{s.Actor, s.ID}] {
		if s.carries(e) && (e.Settled() || e.Doubtful()) && e.Start.Ms() <= s.TimeMs {
			causes = append(causes, e)
		}
	}
	return causes
}

// once: an acknowledged message has one turn, any other has at most one, and one
// that was only ever told "not applied" has none.
func once(j *judge) {
	for s := range j.steps {
		if s.ID != "" {
			last := j.turnOf[message{s.Actor, s.ID}]
			j.that(s == last, "applied twice", s, last)
			j.that(len(j.causes(s)) > 0, "applied, though never sent or always told that it was not", s)
		}
	}
	for m, attempts := range j.attempts {
		firsts := 0
		for _, e := range attempts {
			if e.Settled() {
				j.that(j.turnOf[m] != nil, "acknowledged, and lost", e)
			}
			if e.OK() && !e.Duplicate {
				firsts++
			}
		}
		j.that(firsts <= 1, "two answers that each claim to be the first", attempts)
	}
}

// answers: whatever a send or a read was told is what the journal says.
func answers(j *judge) {
	for _, e := range j.of[record.Send] {
		s, known := j.turnOf[message{e.Actor, e.ID}], j.known(e.Actor, e.Start)
		switch {
		case e.Settled() && s != nil:
			j.that(s.carries(e) && e.Position == s.Position && e.OK() == s.applied() && s.Time() <= e.End, "not its turn's answer", e, s)
			if e.OK() {
				j.that(e.Token == s.Token && e.Reply == s.reply, "not its turn's token and reply", e, s, s.reply)
				j.that(e.Duplicate || e.Position > known, "a repeat that says it is none", e)
			}
		case e.Status == http.StatusConflict:
			j.that(s != nil && !s.carries(e), "no other message has this id", e, s)
		case e.Status == http.StatusTooEarly:
			before := j.turnOf[message{e.Actor, e.After}]
			j.that(e.After != "" && (before == nil || before.Position > known) && (s == nil || s.Position > known),
				"told to wait, though it or its predecessor was known to be applied", e, before, s)
		}
	}
	for _, e := range j.of[record.Read] {
		if e.OK() {
			j.that(j.explains(e), "a state that the journal does not give", e)
		}
	}
}

// fresh: nothing goes back behind what any client had seen before it began. With
// answers, that makes each actor linearizable.
func fresh(j *judge) {
	for _, e := range j.requests() {
		if e.OK() && e.Kind != record.Send {
			known := j.known(e.Actor, e.Start)
			j.that(shown(e) >= known, "stale", e, known)
		}
	}
	for m := range j.attempts {
		if s := j.turnOf[m]; s != nil {
			j.that(s.Position > j.known(m.actor, j.firstSent(m)), "placed before a turn that was over before it was sent", s)
		}
	}
}

// fromWithin are the messages that no client sends.
var fromWithin = []string{"charge", "deadline", "debited", "letter", "quiz", "answered", "tick", "echo", "ring"}

// history: one line of turns without gaps, under rising tokens, that never changes.
func history(j *judge) {
	for _, journal := range j.journals {
		last := new(step)
		for i, s := range journal {
			j.that(s.Position == int64(i+1), "a gap", last, s)
			j.that(s.Token < 1<<53 && (s.Token > last.Token || s.Token == last.Token && s.Node == last.Node), "a token that fell, or is two nodes'", last, s)
			j.that((s.ID == "") == slices.Contains(fromWithin, s.Message), "a turn from the wrong kind of sender", s)
			j.that(s.body.Then != "panic" && s.body.Then != "stall", "the turn of a handler that failed", s)
			j.that(s.applied() && !s.refused || s.Outcome == "refused" && s.refused || s.Outcome == "skipped" && s.body.Fragile, "the wrong outcome", s)
			last = s
		}
	}
	for _, e := range j.of[record.Page] {
		if e.OK() {
			j.that(j.holds(e.Actor, e.Position, e.Turns), "a history that changed", e)
		}
	}
}

// holds reports whether an actor's journal has these turns from a position on.
func (f *facts) holds(actor string, from int64, turns []record.Turn) bool {
	journal, end := f.journals[actor], from-1+int64(len(turns))
	return end <= int64(len(journal)) && slices.EqualFunc(journal[from-1:end], turns, func(s *step, t record.Turn) bool { return s.Turn == t })
}

// order: a message comes after the one that it names, and a shipment's charges come as it sent them.
func order(j *judge) {
	for actor, journal := range j.journals {
		had, numbers := map[string]bool{"": true}, map[string]int64{}
		for _, s := range journal {
			if causes := j.causes(s); len(causes) > 0 {
				j.that(slices.ContainsFunc(causes, func(e *record.Event) bool { return had[e.After] }), "ahead of its predecessor", s, causes[0])
			}
			had[s.ID] = true
			if s.Message == "charge" {
				j.that(s.body.Number > numbers[s.From], "charges out of order", actor, s)
				numbers[s.From] = s.body.Number
			}
		}
	}
}

// libraries: one client's messages to one actor apply in the order in which it
// took them, even those that it gave up on. The other checks judge its answers.
func libraries(j *judge) {
	for _, journal := range j.journals {
		last := map[string]*record.Event{}
		for _, s := range journal {
			for _, e := range j.attempts[message{s.Actor, s.ID}] {
				if e.Library != "" && e.Serial != 0 {
					before := last[e.Library]
					j.that(before == nil || before.Serial < e.Serial, "overtaken", e, before)
					last[e.Library] = e
				}
			}
		}
	}
}
