package checker

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	box, acme = "shipment/box", "account/acme"
	sec, ms   = time.Second, time.Millisecond
)

var began = time.UnixMilli(1_700_000_000_000).UTC()

func wall(t time.Duration) int64 { return began.Add(t).UnixMilli() }

// story writes histories as a correct system would cause them.
type story struct {
	History
	host  string
	token ident.Token
}

func newStory() *story {
	return &story{History{Setting: Setting{Began: began}, Finals: []Final{{Actor: box}, {Actor: acme}}}, "n1", 1}
}

func (s *story) final(actor string) *Final {
	return &s.Finals[slices.IndexFunc(s.Finals, func(f Final) bool { return f.Actor == actor })]
}

func (s *story) commit(actor string, at time.Duration, t Turn) Turn {
	f := s.final(actor)
	f.Position, f.At = f.Position+1, at+sec
	t.Position, t.Token, t.Node, t.TimeMs = f.Position, s.token, s.host, wall(at)
	f.State, t.Outcome = f.State.after(&t)
	new(settles).debit(&f.State, &t)
	f.Turns = append(f.Turns, t)
	return t
}

// fail records an attempt that got no answer from the actor.
func (s *story) fail(at time.Duration, node string, code api.Code, id, message string, b Body) *Send {
	s.Sends = append(s.Sends, Send{Exchange: Exchange{box, node, at, at + 10*ms, code.Status(), code, 0}, ID: id, Message: message, Body: b})
	return &s.Sends[len(s.Sends)-1]
}

func (s *story) send(at time.Duration, id, message string, b Body) *Send {
	t := s.commit(box, at+5*ms, Turn{ID: id, Message: message, Body: b})
	send := s.fail(at, s.host, api.CodeRefused, id, message, b)
	send.Position = t.Position
	if t.Outcome == api.Applied {
		send.Status, send.Code, send.Token, send.Events = 200, "", t.Token, s.final(box).State.Events
	}
	return send
}

func (s *story) charge(at time.Duration, number, cents int64) {
	s.commit(acme, at, Turn{From: box, Message: Charge, Body: Body{Shipment: "box", Number: number, Cents: cents}})
}

func (s *story) fire(at time.Duration, b Body) {
	s.commit(box, at, Turn{Timer: b.Name, Message: Deadline, Body: b})
}

// read records a read that shows the shipment as it was at a position.
func (s *story) read(at time.Duration, node string, p ident.Position) *Read {
	s.Reads = append(s.Reads, Read{Exchange: Exchange{box, node, at, at + 10*ms, 200, "", p}, State: replay(s.final(box).Turns)[p]})
	return &s.Reads[len(s.Reads)-1]
}

func (s *story) attempt(id string) *Send {
	return &s.Sends[slices.IndexFunc(s.Sends, func(a Send) bool { return a.ID == id && a.Served() })]
}

func (s *story) turn(p int) *Turn { return &s.final(box).Turns[p-1] }

var (
	scan   = Body{Code: "scanned"}
	fee    = Body{Account: "acme", Cents: 900}
	unpaid = Body{Name: "unpaid", DueMs: wall(4 * sec)}
	later  = Body{Name: "later", DueMs: wall(45 * sec)}
)

// good gives every check something to check. The shipment ends at position 9.
func good() *story {
	s := newStory()
	s.send(0, "a", CustomsFee, fee)
	s.charge(20*ms, 1, 900)
	s.send(1*sec, "b", CustomsFee, fee).After = "a"
	s.charge(1*sec+20*ms, 2, 900)
	s.send(2*sec, "refused", Payment, Body{Cents: -1})
	s.send(3*sec, "set", SetDeadline, unpaid)
	s.fire(4*sec, unpaid)
	s.read(5*sec, "n2", 5)
	s.fail(6*sec, "n2", api.CodeOverloaded, "shed", CarrierEvent, scan)

	s.Faults = append(s.Faults, Fault{Kind: "cut", Minority: []string{"n1"}, Start: 10 * sec, End: 30 * sec})
	s.host, s.token = "n2", 2
	s.fail(11*sec, "n1", api.CodeUnavailable, "c", CarrierEvent, scan)
	s.send(13*sec, "c", CarrierEvent, scan)
	s.fail(16*sec, "n1", api.CodeMinority, "unknown", CarrierEvent, scan)
	again := *s.attempt("a")
	again.Node, again.Call, again.Return, again.Duplicate = "n3", 17*sec, 17*sec+ms, true
	s.Sends = append(s.Sends, again)
	s.fail(18*sec, "n2", api.CodeIDReused, "a", CarrierEvent, scan)

	s.Faults = append(s.Faults, Fault{Kind: "empty-disk", Nodes: []string{"n3"}, LostDisk: true, Start: 35 * sec, End: 36 * sec, Whole: 39 * sec})
	s.send(40*sec, "set-later", SetDeadline, later)
	s.send(41*sec, "cancel", CancelDeadline, Body{Name: "later"})
	s.send(42*sec, "d", Payment, Body{Cents: 5})
	s.read(43*sec, "n3", 9)
	return s
}

// allBut returns every slice but an actor's.
func allBut(name string) []ident.Range {
	a, _ := ident.ParseActor(name)
	return []ident.Range{{End: a.Slice()}, {Start: a.Slice() + 1, End: ident.Slices}}
}

func TestGoodHistories(t *testing.T) {
	for name, vary := range map[string]func(*story){
		"as it is": func(*story) {},
		"an unanswered send is applied after all": func(s *story) {
			s.commit(box, 50*sec, Turn{ID: "unknown", Message: CarrierEvent, Body: scan})
		},
		"a read overlaps a send and misses it": func(s *story) { s.read(42*sec+9*ms, "n1", 8) },
		"the first answer was lost":            func(s *story) { s.attempt("c").Duplicate = true },
		"a long wait is within an outage": func(s *story) {
			s.Faults = append(s.Faults, Fault{Outage: true, Start: 50 * sec, End: 100 * sec})
			s.fail(51*sec, "n2", api.CodeUnavailable, "e", CarrierEvent, scan)
			s.send(114*sec, "e", CarrierEvent, scan)
		},
		"an outage spares only others": func(s *story) {
			s.Faults = append(s.Faults, Fault{Outage: true, Start: 50 * sec, End: 100 * sec, Spared: allBut(box)})
			s.fail(51*sec, "n2", api.CodeUnavailable, "e", CarrierEvent, scan)
			s.send(114*sec, "e", CarrierEvent, scan)
		},
		"a skewed clock makes a timer look late": func(s *story) {
			s.ClockError = 3 * sec
			s.send(44*sec, "e", SetDeadline, later)
			s.fire(65*sec, later)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := good()
			vary(s)
			if err := Check(&s.History).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

var badHistories = []struct {
	name     string
	check    Name
	evidence string
	spoil    func(*story)
}{
	{"an acknowledged send is lost", ExactlyOnce, "is lost", func(s *story) { s.turn(9).ID = "" }},
	{"a retry is applied again", ExactlyOnce, "and again at 10", func(s *story) { s.send(50*sec, "c", CarrierEvent, scan) }},
	{"a shed send is applied", ExactlyOnce, "definitely rejected", func(s *story) {
		s.commit(box, 50*sec, Turn{ID: "shed", Message: CarrierEvent, Body: scan})
	}},
	{"a turn comes from nowhere", ExactlyOnce, "never sent", func(s *story) { s.commit(box, 50*sec, Turn{ID: "ghost", Message: CarrierEvent}) }},
	{"two answers are both the first", ExactlyOnce, "claimed to be the first", func(s *story) { s.Sends = append(s.Sends, *s.attempt("c")) }},
	{"an answer names another position", ExactlyOnce, "answered 2", func(s *story) { s.attempt("c").Position = 2 }},
	{"a reused id is taken for a repeat", ExactlyOnce, "its reuse was answered", func(s *story) {
		reuse := *s.attempt("c")
		reuse.Body, reuse.Duplicate = Body{Code: "other"}, true
		s.Sends = append(s.Sends, reuse)
	}},
	{"a repeat is taken for a reuse", ExactlyOnce, "faithful repeat", func(s *story) { s.fail(50*sec, "n1", api.CodeIDReused, "c", CarrierEvent, scan) }},

	{"a fee is never charged", Fees, "never reached", func(s *story) { s.send(50*sec, "e", CustomsFee, fee) }},
	{"a fee is charged twice", Fees, "and again at 3", func(s *story) { s.charge(50*sec, 2, 900) }},
	{"a charge outlives its uncommitted fee", Fees, "no committed fee", func(s *story) { s.charge(50*sec, 3, 900) }},
	{"a charge has the wrong amount", Fees, "was charged", func(s *story) { s.send(50*sec, "e", CustomsFee, fee); s.charge(51*sec, 3, 1) }},
	{"a charge is late", Fees, "to reach", func(s *story) { s.send(50*sec, "e", CustomsFee, fee); s.charge(66*sec, 3, 900) }},

	{"a read shows a turn that never commits", Committed, "journal of 9 turns", func(s *story) { s.read(50*sec, "n1", 9).Position = 10 }},
	{"a read shows another state", Committed, "the read", func(s *story) { s.Reads[0].State.Status = "forked" }},
	{"a page shows another turn", Committed, "the read", func(s *story) { s.Reads[0].Turns = []Turn{{Position: 5, ID: "forked"}} }},
	{"a reply comes from another state", Committed, "the answer", func(s *story) { s.attempt("c").Events++ }},
	{"an answer has another token", Committed, "the answer", func(s *story) { s.attempt("c").Token = 1 }},
	{"a refused send is applied", Committed, "the answer", func(s *story) { s.attempt("c").Status = 422 }},

	{"a read misses an acknowledged send", Linearizable, "showed position 8", func(s *story) { s.read(50*sec, "n1", 8) }},
	{"reads go back over a timer's turn", Linearizable, "showed position 4", func(s *story) { s.read(6*sec, "n1", 4) }},
	{"a read sees a send before it is made", Linearizable, "showed position 6", func(s *story) { s.read(7*sec, "n1", 6) }},
	{"a read's state fits no instant", Linearizable, "no order", func(s *story) { s.Reads[0].State.Events++ }},

	{"a position is skipped", OneHistory, "follows", func(s *story) { s.turn(9).Position = 10 }},
	{"a fenced host writes", OneHistory, "token falls", func(s *story) { s.host, s.token = "n1", 1; s.send(50*sec, "e", CarrierEvent, scan) }},
	{"two hosts share a token", OneHistory, "both wrote", func(s *story) { s.host = "n3"; s.send(50*sec, "e", CarrierEvent, scan) }},
	{"an update is lost", OneHistory, "add up to", func(s *story) { s.final(box).State.FeesCents -= 900 }},
	{"a bad payment is accepted", OneHistory, "should have been refused", func(s *story) { s.turn(3).Outcome = api.Applied }},
	{"a journal is missing", OneHistory, "could not be collected", func(s *story) { s.Finals = s.Finals[1:] }},

	{"a send overtakes its predecessor", Order, "predecessor", func(s *story) { s.attempt("b").After = "c" }},
	{"a predecessor never comes", Order, "predecessor", func(s *story) { s.attempt("b").After = "shed" }},
	{"charges swap", Order, "came after", func(s *story) { c := s.final(acme).Turns; c[0].Body, c[1].Body = c[1].Body, c[0].Body }},

	{"a timer fires twice", Timers, "had fired", func(s *story) { s.fire(50*sec, unpaid) }},
	{"a cancelled timer fires", Timers, "cancelled", func(s *story) { s.fire(50*sec, later) }},
	{"a replaced timer fires", Timers, "replaced", func(s *story) {
		s.send(44*sec, "e", SetDeadline, later)
		s.send(44*sec+500*ms, "f", SetDeadline, Body{Name: "later", DueMs: wall(time.Hour)})
		s.fire(45*sec, later)
	}},
	{"a timer passes an earlier one", Timers, "passes", func(s *story) {
		sooner := Body{Name: "sooner", DueMs: later.DueMs - 1}
		s.send(44*sec, "e", SetDeadline, later)
		s.send(44*sec+20*ms, "f", SetDeadline, sooner)
		s.fire(45*sec, later)
		s.fire(45*sec, sooner)
	}},
	{"a timer fires early", Timers, "1 ms early", func(s *story) { s.turn(5).TimeMs-- }},
	{"a timer fires late", Timers, "had not fired", func(s *story) { s.send(44*sec, "e", SetDeadline, later); s.fire(61*sec, later) }},
	{"a timer is forgotten", Timers, "had not fired", func(s *story) { s.send(44*sec, "e", SetDeadline, later); s.final(box).At = 61 * sec }},

	{"a minority serves a read", Minority, "served", func(s *story) { s.read(15*sec, "n1", 6) }},
	{"a minority hosts a turn", Minority, "hosted position 6", func(s *story) { s.turn(6).Node, s.turn(6).TimeMs = "n1", wall(20*sec) }},

	{"an actor resumes only thanks to the heal", Resumption, "waited", func(s *story) {
		s.Faults = append(s.Faults, Fault{Start: 50 * sec, End: 60 * sec})
		s.fail(50*sec, "n2", api.CodeUnavailable, "e", CarrierEvent, scan)
		s.send(66*sec, "e", CarrierEvent, scan)
	}},
	{"an actor never resumes after an outage", Resumption, "waited", func(s *story) {
		s.Faults = append(s.Faults, Fault{Outage: true, Start: 50 * sec, End: 60 * sec})
		s.fail(50*sec, "n2", api.CodeUnavailable, "e", CarrierEvent, scan)
		s.fail(76*sec, "n2", api.CodeUnavailable, "e", CarrierEvent, scan)
	}},
	{"an actor waits for an outage that spared it", Resumption, "waited", func(s *story) {
		s.Faults = append(s.Faults, Fault{Outage: true, Start: 55 * sec, End: 60 * sec, Spared: allBut("shipment/other")})
		s.fail(50*sec, "n2", api.CodeUnavailable, "e", CarrierEvent, scan)
		s.send(66*sec, "e", CarrierEvent, scan)
	}},
	{"a timer waits for an outage that spared it", Timers, "had not fired", func(s *story) {
		s.Faults = append(s.Faults, Fault{Outage: true, Start: 50 * sec, End: 60 * sec, Spared: allBut("shipment/other")})
		s.send(44*sec, "e", SetDeadline, later)
		s.fire(61*sec, later)
	}},

	{"an empty disk answers", Disks, "had not caught up", func(s *story) { s.read(37*sec, "n3", 0) }},
	{"an empty disk's vote loses a turn", Disks, "did not outlive", func(s *story) { s.turn(6).ID = "other" }},
	{"the rebuilding takes too long", Disks, "not whole", func(s *story) { s.Faults[1].Whole = 52 * sec }},
}

func TestBadHistories(t *testing.T) {
	for _, bad := range badHistories {
		t.Run(bad.name, func(t *testing.T) {
			s := good()
			bad.spoil(s)
			verdicts := Check(&s.History)
			v := verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == bad.check })]
			if v.Result() != Violated || !strings.Contains(v.String(), bad.evidence) {
				t.Errorf("want %s to find %q, got:\n%v", bad.check, bad.evidence, verdicts)
			}
		})
	}
}

// The sweep reports first, so Porcupine's model needs a test of its own.
func TestPorcupineRejectsAStaleRead(t *testing.T) {
	s := good()
	s.read(50*sec, "n1", 8)
	if a := newIndex(&s.History).byName[box]; a.linearizable(0, a.operations()) {
		t.Error("a stale read passed as linearizable")
	}
}

// Reads that waited through a fault return together. The search must not try every subset of them.
func TestManyReadsAtOnce(t *testing.T) {
	s := newStory()
	s.send(0, "a", CarrierEvent, scan).Return = 2 * sec
	for i := range 100 {
		s.read(time.Duration(i+1)*ms, "n1", 1).Return = 2 * sec
	}
	s.read(200*ms, "n1", 0).Return = sec
	for _, v := range Check(&s.History) {
		if v.Violations > 0 {
			t.Error(v)
		}
	}
}

func TestNothingToCheckIsNoPass(t *testing.T) {
	verdicts := Check(&History{})
	for _, v := range verdicts {
		if v.Result() != Unchecked {
			t.Errorf("an empty history gave %v", v)
		}
	}
	if verdicts.Err() == nil {
		t.Error("an empty history passed")
	}
}

func TestSaveAndLoad(t *testing.T) {
	var file bytes.Buffer
	want := &good().History
	if err := want.Save(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(&file); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %s, %v\nwant %s", show(got), err, show(want))
	}
}

func FuzzLoad(f *testing.F) {
	var file bytes.Buffer
	if err := good().Save(&file); err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes())
	f.Add([]byte(`{"final":{"actor":"a","turns":[{"position":7,"id":"x"}]}}{"read":{"actor":"a","status":200,"position":9}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := Load(bytes.NewReader(data)); err == nil {
			Check(h)
		}
	})
}

// busy is the worst case: one actor, with twenty operations in flight at any time.
func busy(operations int) *story {
	s := newStory()
	for i := range operations / 2 {
		at := time.Duration(i) * ms
		p := s.send(at, fmt.Sprint(i), CarrierEvent, scan).Position
		s.Reads = append(s.Reads, Read{Exchange: Exchange{box, "n2", at, at + 10*ms, 200, "", p}, State: s.final(box).State})
	}
	return s
}

func TestAStaleReadAcrossWindows(t *testing.T) {
	s := busy(20 * window)
	if err := Check(&s.History).Violations(); err != nil {
		t.Fatal(err)
	}
	s.read(time.Hour, "n1", 1)
	if err := Check(&s.History).Violations(); err == nil {
		t.Error("the stale read went unnoticed")
	}
}

func BenchmarkTwoMillionOperations(b *testing.B) {
	s := busy(2_000_000)
	for b.Loop() {
		if err := Check(&s.History).Violations(); err != nil {
			b.Fatal(err)
		}
	}
}
