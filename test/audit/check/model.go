package check

import (
	"net/http"
	"strconv"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// step is a turn, and what the model says should have come of it.
type step struct {
	record.Turn
	Actor string `json:"actor"`

	body    record.Body
	refused bool
	reply   record.Reply
	state   record.State // afterwards
}

func (s *step) applied() bool { return s.Outcome == "applied" }

// carries reports whether a send is of this turn's message.
func (s *step) carries(e *record.Event) bool { return s.Message == e.Message && s.Body == e.Body }

// model is an actor of any type that the audit sends to; no two share a message's name.
type model struct {
	record.State
	slots map[string]int64
}

func (f *facts) replay(actor string, turns []record.Turn) []*step {
	var m model
	steps := make([]*step, len(turns))
	for i, t := range turns {
		s := &step{Turn: t, Actor: actor, body: t.Body.Fields()}
		if s.refused = refuses(s); !s.refused && t.Outcome != "skipped" {
			s.reply = m.apply(s, f.debits)
		}
		s.state, steps[i] = m.State, s
	}
	return steps
}

func refuses(s *step) bool {
	if s.body.Rant > 0 && s.Message != "tell" {
		return true
	}
	switch s.Message {
	case "payment", "customs_fee":
		return s.body.Cents <= 0
	case "letter", "quiz", "tick":
		return s.body.Spurn
	}
	return s.body.Then == "refuse"
}

func (m *model) apply(s *step, debits map[string]*record.Event) (reply record.Reply) {
	switch b := s.body; s.Message {
	case "carrier_event":
		m.Events, m.Status = m.Events+1, b.Code
	case "payment":
		m.Events, m.PaidCents = m.Events+1, m.PaidCents+b.Cents
	case "customs_fee":
		m.Events, m.Fees, m.FeesCents = m.Events+1, m.Fees+1, m.FeesCents+b.Cents
	case "set_deadline", "cancel_deadline":
		m.Events++
	case "deadline":
		m.DeadlinesFired++
	case "charge":
		m.Charges, m.ChargedCents = m.Charges+1, m.ChargedCents+b.Cents
	case "settle":
	case "debited":
		if d := debits[s.Exchange]; d == nil {
			m.SettledCents += b.Cents
		} else if d.Status != http.StatusPaymentRequired {
			m.SettledCents += d.Body.Fields().Cents // what was taken
		}
	case "end":
		*m = model{}
	case "put":
		m.Turns++
		return m.put(b.Key, b.Value)
	case "pack":
		m.Turns, m.Cargo = m.Turns+1, b.Digest
		return record.Reply{Cargo: b.Digest}
	case "answered":
		position, _ := strconv.ParseInt(string(s.Result.Reply), 10, 64)
		m.Turns, m.Heard = m.Turns+1, m.Heard+position
	default:
		m.Turns++
	}
	return record.Reply{Events: m.Events}
}

func (m *model) put(key string, value int64) record.Reply {
	if m.slots == nil {
		m.slots = map[string]int64{}
	}
	reply := record.Reply{Was: m.slots[key]}
	if m.slots[key] = value; value == 0 {
		delete(m.slots, key)
	}
	reply.Len = len(m.slots)
	for k := range m.slots {
		if k >= key && (reply.Next == "" || k < reply.Next) {
			reply.Next = k
		}
	}
	return reply
}

// explains reports whether a read is of the state that the replay has at its
// position, and of no turn that was taken after it was answered.
func (f *facts) explains(e *record.Event) bool {
	journal := f.journals[e.Actor]
	if e.State == nil || e.Position > int64(len(journal)) {
		return false
	}
	state := *e.State
	state.Turns, state.Total = state.Turns+state.Total, 0 // either release's name for it will do
	if e.Position == 0 {
		return state == record.State{}
	}
	s := journal[e.Position-1]
	return state == s.state && s.Time() <= e.End
}
