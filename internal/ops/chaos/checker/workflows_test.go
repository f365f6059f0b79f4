package checker

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const trip = "booking/trip"

// tell records a client's message to an actor other than the shipment.
func (s *story) tell(actor string, at time.Duration, id, message string, b Body) {
	t := s.commit(actor, at+5*ms, Turn{ID: id, Message: message, Body: b})
	s.Sends = append(s.Sends, Send{Exchange: Exchange{actor, s.host, at, at + 10*ms, 200, "", t.Position}, ID: id, Message: message, Body: b, Token: t.Token})
}

func (s *story) debit(at time.Duration, key string, paid, declined bool) {
	s.Debits = append(s.Debits, Debit{Key: key, Account: "acme", Cents: 1800, TimeMs: wall(at), Paid: paid, Declined: declined})
}

func (s *story) debited(at time.Duration, key string, e Ending) {
	s.commit(acme, at, Turn{From: "service/payments", Message: Debited, Body: Body{Cents: 1800}, Exchange: key, Result: e})
}

func (s *story) question(at time.Duration, id string) {
	s.commit(acme, at, Turn{From: trip, Message: CreditCheck, Body: Body{Cents: 70}, Exchange: id})
}

func (s *story) resume(at time.Duration, id string, e Ending) {
	s.commit(trip, at, Turn{Message: CreditChecked, Exchange: id, Result: e})
}

func (s *story) last(actor string) *Turn { return &s.final(actor).Turns[s.final(actor).Position-1] }

var booking = Body{Account: "acme", FreightCents: 70, QuoteMs: 1000}

// goodWorkflows has a declined debit and a paid one, and a time-out and an answer.
func goodWorkflows() *story {
	s := good()
	s.Workflows, s.Finals = true, append(s.Finals, Final{Actor: trip})
	s.tell(acme, 50*sec, "s1", Settle, Body{})
	s.tell(acme, 51*sec, "nothing open", Settle, Body{})
	s.debit(51*sec, "k1", false, true)
	s.debited(52*sec, "k1", refused)
	s.tell(acme, 53*sec, "s2", Settle, Body{})
	s.debit(54*sec, "k2", false, false)
	s.debit(55*sec, "k2", true, false)
	s.debit(56*sec, "k2", true, false)
	s.debited(57*sec, "k2", replied)

	s.tell(trip, 60*sec, "b1", Book, booking)
	s.resume(62*sec, "q1", timedOut)
	s.question(63*sec, "q1")
	s.tell(trip, 64*sec, "b2", Book, booking)
	s.question(64*sec+100*ms, "q2")
	s.resume(64*sec+200*ms, "q2", replied)
	return s
}

func TestGoodWorkflows(t *testing.T) {
	h := &goodWorkflows().History
	if verdicts := Check(h); verdicts.Err() != nil || verdicts[len(verdicts)-1].Name != Asks {
		t.Error(verdicts)
	}
	var file bytes.Buffer
	if err := h.Save(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(&file); err != nil || !reflect.DeepEqual(got, h) {
		t.Errorf("got %s, %v\nwant %s", show(got), err, show(h))
	}
}

func TestBadWorkflows(t *testing.T) {
	drop := func(s *story, actor string) { f := s.final(actor); f.Turns = f.Turns[:len(f.Turns)-1] }
	for _, bad := range []struct {
		name     string
		check    Name
		evidence string
		spoil    func(*story)
	}{
		{"a retry has a new key, and the customer pays twice", Calls, "no committed call", func(s *story) { s.Debits[2].Key = "k3" }},
		{"a call leaves before a commit that never comes", Calls, "no committed call", func(s *story) { s.debit(70*sec, "k3", true, false) }},
		{"two calls share a key", Calls, "is another call's", func(s *story) { s.final(acme).Turns[6].Exchange = "k1" }},
		{"a key is used for another amount", Calls, "also used", func(s *story) { s.Debits[2].Cents++ }},
		{"a result is delivered twice", Calls, "no settle waits", func(s *story) { s.debited(70*sec, "k2", replied) }},
		{"a result is lost", Calls, "never got a result", func(s *story) { s.final(acme).Turns = s.final(acme).Turns[:6] }},
		{"a decline passes for payment", Calls, "not what the provider did", func(s *story) { s.final(acme).Turns[4].Result = replied }},
		{"a failure passes for payment", Calls, "not what the provider did", func(s *story) { s.Debits = s.Debits[:2] }},
		{"a call is late", Calls, "to reach the provider", func(s *story) { s.Debits[0].TimeMs = wall(66 * sec) }},
		{"the wrong sum is settled", OneHistory, "add up to", func(s *story) { s.final(acme).State.SettledCents *= 2 }},

		{"both answer and time-out resume", Asks, "no question open", func(s *story) { s.resume(66*sec, "q2", timedOut) }},
		{"neither does", Asks, "neither an answer", func(s *story) { drop(s, trip) }},
		{"a late answer resumes the next ask", Asks, "was another's", func(s *story) { s.last(trip).Exchange = "q1" }},
		{"a question is applied twice", Asks, "asked again", func(s *story) { s.question(70*sec, "q2") }},
		{"an answer comes of no turn", Asks, "never reached", func(s *story) { drop(s, acme) }},
		{"a question outlives its uncommitted ask", Asks, "no committed ask", func(s *story) { s.question(70*sec, "q3") }},
		{"a reply turns into a refusal", Asks, "not the answer", func(s *story) { s.last(trip).Result = refused }},
		{"a time-out is early", Asks, "early", func(s *story) { s.last(trip).Result = timedOut }},
		{"a question is late", Asks, "to reach", func(s *story) { s.last(acme).TimeMs = wall(80 * sec) }},
		{"an answer is late", Asks, "after its answer", func(s *story) { s.last(trip).TimeMs = wall(80 * sec) }},
	} {
		t.Run(bad.name, func(t *testing.T) {
			s := goodWorkflows()
			bad.spoil(s)
			verdicts := Check(&s.History)
			v := verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == bad.check })]
			if v.Result() != Violated || !strings.Contains(v.String(), bad.evidence) {
				t.Errorf("want %s to find %q, got:\n%v", bad.check, bad.evidence, verdicts)
			}
		})
	}
}
