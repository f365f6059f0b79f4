package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// story writes the record of a small cluster that keeps its promises.
type story struct {
	events   []*record.Event
	now      record.Time
	journals map[string][]record.Turn
}

func (s *story) add(e record.Event) *record.Event {
	e.Start, e.End = s.now, s.now+10*record.Millisecond
	s.now += 20 * record.Millisecond
	s.events = append(s.events, &e)
	return &e
}

func (s *story) turn(actor string, t record.Turn, body record.Body) record.Turn {
	t.Position, t.Token, t.Node, t.TimeMs = int64(len(s.journals[actor])+1), 2, "n1", s.now.Ms()+1
	t.Outcome, t.Body = "applied", record.Canonical([]byte(record.Text(body)))
	s.journals[actor] = append(s.journals[actor], t)
	return t
}

func (s *story) send(actor, id, name string, body record.Body, reply record.Reply) *record.Event {
	t := s.turn(actor, record.Turn{ID: id, Message: name}, body)
	return s.add(record.Event{Kind: record.Send, Node: "n1", Actor: actor, ID: id, Message: name, Body: t.Body,
		Answer: record.Answer{Status: 200, Position: t.Position, Token: t.Token, Reply: reply}})
}

const crate, busy = "crate/c", "locker/busy"

// fails adds a send that leaves no turn.
func (s *story) fails(actor, id, name string, body record.Body, status int, code string) *record.Event {
	return s.add(record.Event{Kind: record.Send, Node: "n1", Actor: actor, ID: id, Message: name,
		Body: record.Canonical([]byte(record.Text(body))), Answer: record.Answer{Status: status, Code: code}})
}

func (s *story) hostility() {
	s.fails(busy, "fatal", "put", record.Body{Serial: 9, Fatal: "exit"}, 500, "handler_failed")
	for _, node := range []string{"n1", "n2"} {
		s.add(record.Event{Kind: record.Death, Node: node, Serial: 9})
	}
	s.add(record.Event{Kind: record.Parked})

	cargo := record.DigestOf([]byte("abc"))
	s.send(crate, "pack", "pack", record.Body{Size: 3, Digest: cargo}, record.Reply{Cargo: cargo})
	s.fails(crate, "huge", "pack", record.Body{Size: 4 << 20}, 500, "handler_failed")
	reason := strings.Repeat("<", longestReason-len(cutMark)) + cutMark
	s.send(crate, "rant", "pack", record.Body{Rant: 1 << 20}, record.Reply{}).Answer = record.Answer{Status: 422, Code: "refused", Position: 2, Detail: reason}
	s.journals[crate][1].Outcome, s.journals[crate][1].Reason = "refused", reason
	s.add(record.Event{Kind: record.Read, Actor: crate, Answer: record.Answer{Status: 200, Position: 2, State: &record.State{Turns: 1, Cargo: cargo}}})
}

func (s *story) flood() {
	start := s.now
	for i, caller := range []string{record.Light, record.Heavy, record.Light} {
		s.send(busy, fmt.Sprint("during", i), "poke", record.Body{}, record.Reply{}).Caller = caller
	}
	refused := s.fails(busy, "excess", "poke", record.Body{}, 429, "overloaded")
	refused.Caller, refused.RetryAfter = record.Heavy, "1"
	s.add(record.Event{Kind: record.Resident, Node: "n1", Bytes: 200 << 20, Limit: 256 << 20})
	s.add(record.Event{Kind: record.Flood}).Start = start
	s.now += normalWithin
	s.send(busy, "after", "poke", record.Body{}, record.Reply{}).Caller = record.Light
}

func TestALightCallerMayNotBeCrowdedOut(t *testing.T) {
	events := sound()
	turnAway(events[slices.IndexFunc(events, func(e *record.Event) bool { return e.Caller == record.Light })])
	j := &judge{facts: study(events)}
	if flood(j); len(j.Violations) != 1 {
		t.Errorf("the violations are %q", j.Violations)
	}
}

func sound() []*record.Event {
	const box, acme, a, b = "shipment/box", "account/acme", "locker/a", "locker/b"
	s := &story{now: 1e5 * record.Second, journals: map[string][]record.Turn{}}
	s.add(record.Event{Kind: record.Begin, Setup: &record.Setup{Replicas: 3, Standing: []string{box}, Domains: map[string]string{"n1": "x", "n2": "y", "n3": "z"}}})

	s.send(box, "p", "payment", record.Body{Cents: 5}, record.Reply{Events: 1})
	for i, id := range []string{"f1", "f2"} {
		fee := s.send(box, id, "customs_fee", record.Body{Account: "acme", Cents: 9}, record.Reply{Events: int64(i + 2)})
		fee.After, fee.Library, fee.Serial = "p", "go", int64(i+1)
		s.turn(acme, record.Turn{Message: "charge", From: box}, record.Body{Shipment: "box", Number: int64(i + 1), Cents: 9})
	}
	deadline := record.Body{Name: "late", DueMs: s.now.Ms() + 10}
	s.send(box, "d", "set_deadline", deadline, record.Reply{Events: 4})
	s.turn(box, record.Turn{Message: "deadline", Timer: "late"}, deadline)
	s.send(acme, "s", "settle", record.Body{}, record.Reply{})
	s.add(record.Event{Kind: record.Debit, Actor: acme, ID: "key", Body: `{"cents":18}`, Answer: record.Answer{Status: 200}})
	s.turn(acme, record.Turn{Message: "debited", Exchange: "key"}, record.Body{Cents: 18})

	s.send(a, "put", "put", record.Body{Key: "k", Value: 7}, record.Reply{Len: 1, Next: "k"})
	s.add(record.Event{Kind: record.Shelf, Actor: a, Limit: 5, Answer: record.Answer{Status: 200, Position: 1, Length: 1, Items: []record.Item{{Key: "k", Value: 7}}}})
	for i, id := range []string{"t1", "t2"} {
		s.send(a, id, "tell", record.Body{Serial: int64(i + 1), To: "b", By: "mail"}, record.Reply{})
		s.turn(b, record.Turn{Message: "letter", From: a}, record.Body{Serial: int64(i + 1)})
	}
	s.send(a, "t3", "tell", record.Body{Serial: 3, To: "b", By: "question", TimeoutMs: 1000}, record.Reply{})
	s.turn(b, record.Turn{Message: "quiz", From: a}, record.Body{Serial: 3})
	s.turn(a, record.Turn{Message: "answered", From: b, Result: record.Result{Outcome: "replied", Reply: "3"}}, record.Body{Serial: 3})
	beat := record.Body{DueMs: s.now.Ms(), EveryMs: 1000}
	s.send(b, "beat", "beat", beat, record.Reply{})
	s.turn(b, record.Turn{Message: "tick", Timer: "beat"}, beat)

	s.hostility()
	s.flood()

	start := s.now
	s.now += 6 * record.Second
	refusal := record.Answer{Status: 503, Code: "minority"}
	s.add(record.Event{Kind: record.Read, Node: "n3", Actor: box, Answer: refusal})
	s.add(record.Event{Kind: record.Status, Node: "n3", Answer: refusal, View: new(record.View)})
	s.add(record.Event{Kind: record.Outage, Fault: &record.Fault{Name: "cut", Began: start, Cut: []string{"n3"}}}).Start = start
	s.add(record.Event{Kind: record.Probe, Actor: box})
	s.add(record.Event{Kind: record.Whole})

	s.add(record.Event{Kind: record.Read, Actor: acme, Answer: record.Answer{Status: 200, Position: 4, State: &record.State{Charges: 2, ChargedCents: 18, SettledCents: 18}}})
	s.add(record.Event{Kind: record.Page, Actor: box, Answer: record.Answer{Status: 200, Position: 1, Turns: s.journals[box]}})
	s.add(record.Event{Kind: record.Watch, Actor: box, Answer: record.Answer{Status: 200, Turns: s.journals[box]}})
	s.add(record.Event{Kind: record.Listing, Names: []string{"box"}})
	s.add(record.Event{Kind: record.Placement, Actor: box, Names: []string{"n1", "n2", "n3"}})
	s.add(record.Event{Kind: record.Trial, Want: "403", Answer: record.Answer{Status: 403}})
	for _, name := range []string{"disks", "operate", "logs"} {
		s.add(record.Event{Kind: record.Case, Check: name, Want: "0", Got: "0"})
	}
	for _, actor := range []string{box, acme, a, b, crate, busy} {
		s.add(record.Event{Kind: record.Journal, Actor: actor, Answer: record.Answer{Turns: s.journals[actor]}})
	}
	s.add(record.Event{Kind: record.Finish})
	return s.events
}

func TestSoundRecordPasses(t *testing.T) {
	for _, result := range All(sound()).Results {
		for _, violation := range result.Violations {
			t.Errorf("%s: %s", result.Check, violation)
		}
	}
}

func TestForgeriesAreCaught(t *testing.T) {
	verdict, tested := All(sound()), map[string]bool{}
	for _, g := range Forgeries() {
		tried, caught := verdict.Try(g)
		if tested[g.Check] = tested[g.Check] || tried; tried && !caught {
			t.Errorf("%s did not notice %s", g.Check, g.What)
		}
	}
	// These take a longer story. An audit forges its own records for them.
	long := []string{"parked", "retention", "upgrade", "restore", "recover"}
	for _, c := range checks {
		if tried, has := tested[c.name]; !has || !tried && !slices.Contains(long, c.name) {
			t.Errorf("no forgery shows that %s can fail", c.name)
		}
	}
}

// A short retention switches off the checks that replay journals, and only those.
func TestForgeriesAreTriedOnEveryCheckThatJudgedTheRecord(t *testing.T) {
	events := sound()
	events[0].Setup.Retention = hourMs * record.Millisecond
	whole, short := All(sound()), All(events)
	for _, g := range Forgeries() {
		judged := slices.ContainsFunc(short.Results, func(r Result) bool { return r.Check == g.Check && r.Judged > 0 })
		triable, _ := whole.Try(g)
		switch tried, caught := short.Try(g); {
		case tried && !caught:
			t.Errorf("%s did not notice %s", g.Check, g.What)
		case judged && triable && !tried:
			t.Errorf("%s judged the record, and was spared %s", g.Check, g.What)
		}
	}
}

func TestOnlyAFaultThatBlocksAnActorStopsItsClock(t *testing.T) {
	const s = record.Second
	for _, c := range []struct {
		name  string
		fault record.Fault
		late  bool
	}{
		{"a fault that leaves a majority", record.Fault{Began: s}, true},
		{"one that does not", record.Fault{Began: s, Blocks: true}, false},
		{"one that strands this actor", record.Fault{Began: s, Blocks: true, Stranded: []string{"shipment/box"}}, false},
		{"one that strands nobody", record.Fault{Began: s, Blocks: true, Stranded: []string{}}, true},
		{"one that began too late to be the cause", record.Fault{Began: 16 * s, Blocks: true}, true},
	} {
		j := &judge{facts: study([]*record.Event{{Kind: record.Outage, Start: c.fault.Began, End: 18 * s, Fault: &c.fault}})}
		if j.timely(0, 20*s, "shipment/box"); (len(j.Violations) > 0) != c.late {
			t.Errorf("%s: the violations are %q", c.name, j.Violations)
		}
	}
}

func TestOnlyItsHostsDeathLetsASkipBeToldNotFound(t *testing.T) {
	const ms = record.Millisecond
	for _, c := range []struct {
		what        string
		order, down string
		asked, died record.Time
		violations  int
	}{
		{"the host dies before it answers", "skip", "n1", 100 * ms, 120 * ms, 0},
		{"another node dies", "skip", "n2", 100 * ms, 120 * ms, 1},
		{"the host dies after the answer", "skip", "n1", 100 * ms, 300 * ms, 1},
		{"the host had died before the turn", "skip", "n1", 100 * ms, 50 * ms, 1},
		{"the skip is asked for after its turn", "skip", "n1", 115 * ms, 120 * ms, 1},
		{"a retry is asked for", "retry", "n1", 100 * ms, 120 * ms, 1},
	} {
		j := &judge{facts: study([]*record.Event{
			{Kind: record.Unpark, Start: c.asked, End: 200 * ms, Message: c.order, Answer: record.Answer{Status: 404, Code: "not_found"}},
			{Kind: record.Outage, Start: c.died, End: record.Second, Fault: &record.Fault{Began: c.died, Down: []string{c.down}}},
		})}
		turn := &step{Turn: record.Turn{Node: "n1", TimeMs: 110, Outcome: "skipped"}}
		if freedAsAsked(j, &letter{Arrivals: []*step{turn}}, &record.Event{}); len(j.Violations) != c.violations {
			t.Errorf("%s: the violations are %q", c.what, j.Violations)
		}
	}
}

func TestALostDebitMustComeAgainBeforeANewOne(t *testing.T) {
	const acme = "account/acme"
	for _, c := range []struct {
		keys       []string // of the restored account's debits
		violations int
	}{{nil, 0}, {[]string{"lost"}, 0}, {[]string{"lost", "new"}, 0}, {[]string{"new"}, 1}} {
		s := &story{now: 1e5 * record.Second, journals: map[string][]record.Turn{}}
		debit := func(key string) {
			s.add(record.Event{Kind: record.Debit, Actor: acme, ID: key, Body: `{"cents":9}`, Answer: record.Answer{Status: 204}})
		}
		s.add(record.Event{Kind: record.Backup})
		debit("lost")
		s.add(record.Event{Kind: record.Rebirth})
		s.add(record.Event{Kind: record.Restore})
		for _, key := range c.keys {
			s.turn(acme, record.Turn{Message: "charge"}, record.Body{Cents: 9})
			s.turn(acme, record.Turn{Message: "settle"}, record.Body{})
			debit(key)
			s.turn(acme, record.Turn{Message: "debited", Exchange: key}, record.Body{Cents: 9})
		}
		s.add(record.Event{Kind: record.Journal, Actor: acme, Answer: record.Answer{Turns: s.journals[acme]}})
		j := &judge{facts: study(s.events)}
		if settle(j); len(j.Violations) != c.violations {
			t.Errorf("with the keys %q, the violations are %q", c.keys, j.Violations)
		}
	}
}
