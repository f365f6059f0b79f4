package check

import (
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// Forgery is one lie put into a true record, which a check must notice.
type Forgery struct {
	Check, What string
	// edit is offered a copy of each event, the last first, until it changes one.
	edit func(f *facts, e *record.Event) (changed bool)
}

// Try forges the record that was judged. It reports whether the record had
// something to change, and whether the check then found more violations.
//
// A record that the check did not judge cannot show whether it notices a lie. The
// forgery then waits for another, and a run of every plan fails if none comes.
func (v Verdict) Try(g Forgery) (tried, caught bool) {
	c := slices.IndexFunc(checks, func(c check) bool { return c.name == g.Check })
	if !checks[c].suits(v.facts) {
		return false, false
	}
	events := v.facts.recorded
	for i, original := range slices.Backward(events) {
		if original.Kind == record.Rebirth {
			break // most of what the old cluster said binds nobody
		}
		if e := *original; g.edit(v.facts, &e) {
			forged := slices.Clone(events)
			forged[i] = &e
			return true, len(checks[c].apply(study(forged)).Violations) > len(v.Results[c].Violations)
		}
	}
	return false, false
}

type (
	edit  = func(*facts, *record.Event) bool
	turns = []record.Turn
)

// where changes an event of a kind that meets a condition.
func where(kind record.Kind, meets func(*facts, *record.Event) bool, change func(*record.Event)) edit {
	return func(f *facts, e *record.Event) bool {
		if e.Kind != kind || !meets(f, e) {
			return false
		}
		change(e)
		return true
	}
}

func always(*facts, *record.Event) bool { return true }

func ok(_ *facts, e *record.Event) bool { return e.OK() }

// inJournal changes a journal at a turn that meets a condition.
func inJournal(meets func(*facts, *step) bool, change func(ts turns, i int) turns) edit {
	return func(f *facts, e *record.Event) bool {
		if e.Kind != record.Journal {
			return false
		}
		i := slices.IndexFunc(f.journals[e.Actor], func(s *step) bool { return meets(f, s) })
		if i >= 0 {
			e.Turns = change(slices.Clone(e.Turns), i)
		}
		return i >= 0
	}
}

func applied(message string) func(*facts, *step) bool {
	return func(_ *facts, s *step) bool { return s.Message == message && s.applied() }
}

func acknowledged(f *facts, s *step) bool {
	return slices.ContainsFunc(f.attempts[message{s.Actor, s.ID}], (*record.Event).OK)
}

func drop(ts turns, i int) turns { return slices.Delete(ts, i, i+1) }

func repeat(ts turns, i int) turns { return slices.Insert(ts, i, ts[i]) }

func toFront(ts turns, i int) turns {
	t := ts[i]
	t.Position = 0
	return slices.Insert(drop(ts, i), 0, t)
}

func alter(change func(*record.Turn)) func(turns, int) turns {
	return func(ts turns, i int) turns {
		change(&ts[i])
		return ts
	}
}

func shift(ms int64) func(turns, int) turns { return alter(func(t *record.Turn) { t.TimeMs += ms }) }

const hourMs = 3600_000

// second meets a turn that has an earlier one with the same non-empty key.
func second(key func(*facts, *step) string) func(*facts, *step) bool {
	return func(f *facts, s *step) bool {
		k := key(f, s)
		return k != "" && slices.ContainsFunc(f.journals[s.Actor][:s.Position-1], func(before *step) bool { return key(f, before) == k })
	}
}

func from(message string) func(*facts, *step) string {
	return func(_ *facts, s *step) string {
		if s.Message != message {
			return ""
		}
		return s.From
	}
}

// judged meets only the turns of letters that the checks answer for. A recovery excuses some, and any lie about them.
func judged(meets func(*facts, *step) bool) func(*facts, *step) bool {
	return func(f *facts, s *step) bool {
		return meets(f, s) && !slices.Contains(f.lettersInDoubt(), s.body.Serial)
	}
}

func senderOfLetter(f *facts, s *step) string {
	if s.Message != "letter" || slices.Contains(f.lettersInDoubt(), s.body.Serial) {
		return ""
	}
	return s.From
}

func library(f *facts, s *step) string {
	for _, e := range f.attempts[message{s.Actor, s.ID}] {
		return e.Library
	}
	return ""
}

func inMinority(f *facts, e *record.Event) bool {
	return f.cutOff(e.Node, e.Start, e.End) && !slices.ContainsFunc(f.of[record.Outage], func(o *record.Event) bool {
		return strings.HasPrefix(o.Fault.Name, "trap")
	})
}

func succeed(e *record.Event) { e.Status = 200 }

// delay makes an answer late, by as little as counts.
func delay(e *record.Event) {
	e.End = e.Start + record.Time(e.TimeoutMs)*record.Millisecond + record.Second
}

// Forgeries has at least one for each check.
func Forgeries() []Forgery {
	forgeries := slices.Concat(forgedJournals, forgedAnswers, forgedOperations, forgedHostility)
	for _, c := range checks {
		if c.run == nil {
			forgeries = append(forgeries, Forgery{c.name, "a case of " + c.name + " that went otherwise",
				where(record.Case, func(_ *facts, e *record.Event) bool { return e.Check == c.name && e.Got == e.Want }, func(e *record.Event) { e.Got += "?" })})
		}
	}
	return forgeries
}

var forgedJournals = []Forgery{
	{"once", "a lost turn", inJournal(acknowledged, drop)},
	{"once", "a payment twice", inJournal(applied("payment"), repeat)},
	{"once", "a payment that nobody sent", inJournal(applied("payment"), alter(func(t *record.Turn) { t.ID = "forged" }))},
	{"history", "a gap", inJournal(applied("payment"), alter(func(t *record.Turn) { t.Position++ }))},
	{"history", "a token that falls", inJournal(func(_ *facts, s *step) bool { return s.Position > 1 }, alter(func(t *record.Turn) { t.Token = 0 }))},
	{"order", "a link ahead of its chain", inJournal(func(f *facts, s *step) bool {
		return s.ID != "" && !slices.ContainsFunc(f.causes(s), func(e *record.Event) bool { return e.After == "" })
	}, toFront)},
	{"order", "a charge ahead of an earlier one", inJournal(second(from("charge")), toFront)},
	{"fees", "a lost charge", inJournal(applied("charge"), drop)},
	{"fees", "a charge twice", inJournal(applied("charge"), repeat)},
	{"timers", "a deadline twice", inJournal(applied("deadline"), repeat)},
	{"timers", "an early deadline", inJournal(applied("deadline"), shift(-hourMs))},
	{"timers", "a late deadline", inJournal(applied("deadline"), shift(hourMs))},
	{"settle", "a call with two sequels", inJournal(applied("debited"), repeat)},
	{"mail", "a lost letter", inJournal(judged(applied("letter")), drop)},
	{"mail", "a letter twice", inJournal(judged(applied("letter")), repeat)},
	{"mail", "a letter ahead of an earlier one", inJournal(second(senderOfLetter), toFront)},
	{"mail", "a late letter", inJournal(judged(applied("letter")), shift(hourMs))},
	{"mail", "a letter lost in an upgrade", inJournal(applied("ring"), drop)},
	{"asks", "a question without a sequel", inJournal(judged(applied("answered")), drop)},
	{"asks", "another question's answer", inJournal(judged(func(_ *facts, s *step) bool { return s.Message == "answered" && s.Result.Outcome == "replied" }),
		alter(func(t *record.Turn) { t.Result.Reply = "0" }))},
	{"beats", "two ticks for a beat", inJournal(applied("tick"), repeat)},
	{"parked", "a skip that nobody asked for", inJournal(func(f *facts, s *step) bool {
		return s.body.Fragile && s.ID == "" && s.applied() && strings.HasSuffix(sender(s.Actor, s.From), "deploy")
	}, alter(func(t *record.Turn) { t.Outcome = "skipped" }))},
	{"libraries", "a library's message ahead of an earlier one", inJournal(second(library), toFront)},
	{"upgrade", "an old node's turn after a new one's", inJournal(second(from("ring")), shift(-hourMs))},
	{"restore", "a restored turn that differs", inJournal(func(f *facts, s *step) bool {
		return len(f.of[record.Restore]) > 0 && s.Time() < f.of[record.Restore][0].Start
	}, alter(func(t *record.Turn) { t.Node = "forged" }))},
	{"restore", "an old token after a restore", inJournal(func(f *facts, s *step) bool {
		return len(f.of[record.Restore]) > 0 && s.Time() > f.of[record.Restore][0].Start
	}, alter(func(t *record.Turn) { t.Token = 1 }))},
	{"once", "a turn from before the backup that was not restored", inJournal(func(f *facts, s *step) bool {
		return len(f.of[record.Restore]) > 0 && s.Time() < f.of[record.Restore][0].Start && acknowledged(f, s)
	}, drop)},
	{"once", "an old turn that a recovery lost", inJournal(func(f *facts, s *step) bool {
		return f.listed[s.Actor] && s.Time() < f.recovery.Loss.Lagging-2*mostLag && acknowledged(f, s)
	}, func(ts turns, i int) turns { return ts[:i] })},
	{"recover", "an old token after a recovery", inJournal(func(f *facts, s *step) bool {
		return f.listed[s.Actor] && s.Time() > f.recovery.End
	}, alter(func(t *record.Turn) { t.Token = 1 }))},
}

var forgedAnswers = []Forgery{
	{"answers", "a wrong reply", where(record.Send, ok, func(e *record.Event) { e.Reply.Events++ })},
	{"answers", "a state that was never committed", where(record.Read, ok, func(e *record.Event) { e.State = &record.State{PaidCents: -1} })},
	{"answers", "a 425 after the predecessor was seen", where(record.Send, func(f *facts, e *record.Event) bool {
		before := f.turnOf[message{e.Actor, e.After}]
		return e.OK() && before != nil && before.Position <= f.known(e.Actor, e.Start)
	}, func(e *record.Event) { e.Status = 425 })},
	{"once", "a library that says \"not applied\" of what was", where(record.Send, func(f *facts, e *record.Event) bool {
		return e.Library != "" && e.OK() && len(f.attempts[message{e.Actor, e.ID}]) == 1
	}, func(e *record.Event) { e.Status = record.NotApplied })},
	{"fresh", "a stale read", where(record.Read, func(f *facts, e *record.Event) bool { return e.OK() && f.known(e.Actor, e.Start) > 0 },
		func(e *record.Event) { e.Position, e.State = 0, new(record.State) })},
	{"history", "a page that later changed", where(record.Page, func(f *facts, e *record.Event) bool { return len(e.Turns) > 1 && len(f.journals) > 0 },
		func(e *record.Event) { e.Turns = e.Turns[1:] })},
	{"settle", "a debit under a second key", where(record.Debit, ok, func(e *record.Event) { e.ID = "forged" })},
	{"collections", "a lost item", where(record.Shelf, func(_ *facts, e *record.Event) bool { return len(e.Items) > 0 }, func(e *record.Event) { e.Items = e.Items[1:] })},
	{"watch", "a turn that a stream missed", where(record.Watch, func(_ *facts, e *record.Event) bool { return len(e.Turns) > 0 }, func(e *record.Event) { e.Turns = e.Turns[1:] })},
	{"list", "an actor listed twice", where(record.Listing, always, func(e *record.Event) { e.Names = append(slices.Clip(e.Names), e.Names[0]) })},
	{"list", "an empty listing", where(record.Listing, always, func(e *record.Event) { e.Names = nil })},
	{"retention", "a payment's id forgotten", where(record.Send, func(f *facts, e *record.Event) bool {
		return f.setup.Retention > 0 && e.Duplicate && e.Message == "payment" && e.Start > f.firstSent(message{e.Actor, e.ID})+f.setup.Retention
	}, func(e *record.Event) { e.Duplicate = false })},
	{"retention", "an event's id forgotten", where(record.Send, func(f *facts, e *record.Event) bool {
		return f.setup.Retention > 0 && e.Duplicate && e.Message == "carrier_event" && e.Start > f.firstSent(message{e.Actor, e.ID})+f.setup.Retention
	}, func(e *record.Event) { e.Duplicate = false })},
	{"retention", "turns that expired early", where(record.Page, func(f *facts, e *record.Event) bool { return f.setup.Retention > 0 && len(e.Turns) > 30 },
		func(e *record.Event) { e.Turns = nil })},
	{"minority", "a minority that answers", where(record.Read, inMinority, succeed)},
	{"resume", "a long wait", where(record.Probe, always, func(e *record.Event) { e.End += 16 * record.Second })},
	{"deadline", "a late answer", where(record.Read, func(f *facts, e *record.Event) bool {
		late := *e
		delay(&late)
		return e.OK() && e.Library == "" && e.End < late.End && !f.frozen(&late)
	}, delay)},
	{"contract", "a 500 from a sound handler", where(record.Read, ok, func(e *record.Event) { e.Status, e.Code = 500, "handler_failed" })},
	{"auth", "a forbidden request that is served", where(record.Trial, func(_ *facts, e *record.Event) bool { return e.Status == 403 }, succeed)},
}

var forgedOperations = []Forgery{
	{"whole", "a slow repair", where(record.Whole, always, func(e *record.Event) { e.End += hourMs * record.Millisecond })},
	{"truth", "a minority that is ready", where(record.Status, inMinority, succeed)},
	{"placement", "two replicas of three in one place", where(record.Placement, always, func(e *record.Event) { e.Names = []string{"n1", "n1", "n2"} })},
	{"parked", "a parked message that drops off the list", where(record.Parked, func(f *facts, e *record.Event) bool {
		return len(e.Stuck) > 0 && len(f.of[record.Cure]) > 0 && e.End < f.of[record.Cure][0].Start-record.Second
	}, func(e *record.Event) { e.Stuck = nil })},
	{"parked", "a retry that names another turn", where(record.Unpark, ok, func(e *record.Event) { e.Position++ })},
	{"parked", "refusals that are not listed", where(record.Refusals, always, func(e *record.Event) { e.Stuck = nil })},
	{"upgrade", "a version that falls", where(record.Status, func(f *facts, e *record.Event) bool { return f.upgraded() > 0 && e.View != nil },
		func(e *record.Event) { e.View = &record.View{Version: 1} })},
	{"restore", "a half-restored cluster that answers", where(record.Read, func(f *facts, e *record.Event) bool {
		return len(f.of[record.Restore]) > 0 && e.End < f.of[record.Restore][0].Start
	}, succeed)},
	{"recover", "a lost shard that answers", where(record.Read, func(f *facts, e *record.Event) bool {
		return f.listed[e.Actor] && e.Start > f.recovery.Loss.At && e.End < f.recovery.Start
	}, succeed)},
	{"recover", "a plan that leaves shards out", where(record.Recovery, always, func(e *record.Event) { e.Loss = &record.Loss{At: e.Loss.At, Nodes: e.Loss.Nodes} })},
	{"complete", "a run that broke off", where(record.Finish, always, func(e *record.Event) { e.Kind = "" })},
}

func ranted(_ *facts, s *step) bool { return s.refused && s.body.Rant > longestReason }

func by(caller string, when func(*facts, *record.Event) bool) func(*facts, *record.Event) bool {
	return func(f *facts, e *record.Event) bool { return e.Caller == caller && e.OK() && when(f, e) }
}

func turnAway(e *record.Event) { e.Status, e.Code, e.RetryAfter = 429, "overloaded", "1" }

func turnedAway(f *facts, e *record.Event) bool { return e.Status == 429 && e.Caller != "" }

var forgedHostility = []Forgery{
	{"fatal", "a death that no fatal message explains", where(record.Death, always, func(e *record.Event) { e.Serial = -1 })},
	{"fatal", "a fatal message that is acknowledged", where(record.Send, func(_ *facts, e *record.Event) bool {
		return e.Status == 500 && kills(e.Message, e.Body.Fields())
	}, succeed)},
	{"fatal", "more deaths than the replicas allow", where(record.Begin, func(f *facts, _ *record.Event) bool {
		return slices.ContainsFunc(f.of[record.Death], func(e *record.Event) bool { return len(f.deaths()[e.Serial]) > 1 })
	}, func(e *record.Event) { e.Setup = &record.Setup{Replicas: 1} })},
	{"parked", "an innocent message that is parked", where(record.Parked, func(f *facts, _ *record.Event) bool { return len(f.of[record.Death]) > 0 },
		func(e *record.Event) {
			e.Stuck = append(slices.Clip(e.Stuck), record.Stuck{Actor: "locker/l0", From: "locker/l1"})
		})},
	{"limits", "a reason that was not cut", inJournal(ranted, alter(func(t *record.Turn) { t.Reason = strings.Repeat("<", longestReason+1) }))},
	{"limits", "a refusal that does not say it was cut", where(record.Send, func(_ *facts, e *record.Event) bool {
		return e.Status == 422 && e.Body.Fields().Rant > longestReason
	}, func(e *record.Event) { e.Detail = strings.TrimSuffix(e.Detail, cutMark) })},
	{"limits", "a turn of over 8 MiB", where(record.Send, func(_ *facts, e *record.Event) bool { return e.Status == 500 && oversized(e.Body.Fields()) }, succeed)},
	{"answers", "a cargo that has changed", where(record.Read, func(_ *facts, e *record.Event) bool { return e.OK() && e.State.Cargo != "" },
		func(e *record.Event) { e.State = &record.State{Turns: e.State.Turns, Cargo: "#0"} })},
	{"once", "a 429 that was applied", where(record.Send, by(record.Heavy, always), turnAway)},
	{"flood", "a 429 without Retry-After", where(record.Send, turnedAway, func(e *record.Event) { e.RetryAfter = "" })},
	{"flood", "a 429 long after the flood", where(record.Send, by(record.Light, (*facts).afterFlood), turnAway)},
	{"flood", "hosts that change under overload alone", inJournal(func(f *facts, s *step) bool {
		journal := f.journals[s.Actor]
		return s.Position > 1 && int(s.Position) < len(journal) && !slices.ContainsFunc(journal[s.Position-2:s.Position+1],
			func(near *step) bool { return !f.floodAlone(near.Time(), near.Time()) || near.Node != s.Node })
	}, alter(func(t *record.Turn) { t.Node = "forged" }))},
	{"memory", "a node over its memory", where(record.Resident, func(_ *facts, e *record.Event) bool { return e.Bytes <= e.Limit },
		func(e *record.Event) { e.Bytes = e.Limit + 1 })},
}
