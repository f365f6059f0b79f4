//go:build life

package life_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"
)

type turn struct {
	Position, Token                         int64
	TimeMs                                  int64 `json:"time_ms"`
	Node, Message, Outcome, ID, From, Timer string
	Body                                    body
}

// state has the fields of a shipment and of an account.
type state struct {
	Events, Fees, Charges int64
	Status                string
	FeesCents             int64 `json:"fees_cents"`
	PaidCents             int64 `json:"paid_cents"`
	DeadlinesFired        int64 `json:"deadlines_fired"`
	ChargedCents          int64 `json:"charged_cents"`
	SettledCents          int64 `json:"settled_cents"`
}

// A past is an actor's history, and the state that the contract gives it after each turn.
type past struct {
	turns   []turn
	states  []state // by position
	now     state
	pending string
}

// agrees leaves out what is settled, which is held against the bank's books.
func (p *past) agrees(s *state, position int64) bool {
	if s == nil || position >= int64(len(p.states)) {
		return false
	}
	want := p.states[position]
	want.SettledCents = s.SettledCents
	return *s == want
}

func (l *life) pastOf(actor string) *past {
	p := &past{states: make([]state, 1)}
	for {
		var got struct{ Turns []turn }
		l.insist(fmt.Sprintf("/v1/actors/%s/history?from=%d", actor, len(p.turns)+1), nil, &got)
		p.turns = append(p.turns, got.Turns...)
		var read struct {
			Position int
			State    state
		}
		if l.insist("/v1/actors/"+actor, nil, &read); read.Position <= len(p.turns) || len(got.Turns) == 0 {
			p.now = read.State
			break
		}
	}
	var pending json.RawMessage
	l.insist("/v1/actors/"+actor+"/pending", nil, &pending)
	p.pending = string(pending)
	for i, t := range p.turns {
		if t.Position != int64(i+1) || i > 0 && t.Token < p.turns[i-1].Token {
			l.wrong("history", "%s has %+v at %d", actor, t, i+1)
		}
		s := p.states[i]
		if t.Outcome == "applied" {
			s.apply(t)
		}
		p.states = append(p.states, s)
	}
	if !p.agrees(&p.now, int64(len(p.turns))) {
		l.wrong("state", "%s is %+v, and its history gives %+v", actor, p.now, p.states[len(p.turns)])
	}
	return p
}

func (s *state) apply(t turn) {
	switch t.Message {
	case "customs_fee":
		s.Events, s.Fees, s.FeesCents = s.Events+1, s.Fees+1, s.FeesCents+t.Body.Cents
	case "payment":
		s.Events, s.PaidCents = s.Events+1, s.PaidCents+t.Body.Cents
	case "carrier_event":
		s.Events, s.Status = s.Events+1, t.Body.Code
	case "set_deadline":
		s.Events++
	case "deadline":
		s.DeadlinesFired++
	case "charge":
		s.Charges, s.ChargedCents = s.Charges+1, s.ChargedCents+t.Body.Cents
	}
}

func (l *life) check(readers []*reader) {
	sent, pasts := l.sent.acknowledged(), map[string]*past{}
	var actors []string
	for _, s := range sent {
		if actor := s.Type + "/" + s.Key; pasts[actor] == nil {
			pasts[actor], actors = new(past), append(actors, actor)
		}
	}
	each(len(actors), 16, func(i int) { *pasts[actors[i]] = *l.pastOf(actors[i]) })
	l.checkSends(sent, pasts)
	l.checkMailAndTimers(pasts)
	l.checkBank(pasts)
	for _, r := range readers {
		l.checkReader(r, pasts)
	}
}

func (l *life) checkSends(sent []*send, pasts map[string]*past) {
	fromClients := 0
	for _, p := range pasts {
		for _, t := range p.turns {
			if t.ID != "" {
				fromClients++
			}
		}
	}
	if fromClients != len(sent) {
		l.wrong("once", "%d messages have had %d turns", len(sent), fromClients)
	}
	for _, s := range sent {
		p, a := pasts[s.Type+"/"+s.Key], s.first
		if a.Position > int64(len(p.turns)) {
			l.wrong("once", "%+v is lost", *s)
		} else if t := p.turns[a.Position-1]; t.ID != s.ID || t.Body != s.Body || (t.Outcome == "applied") != (a.Status == http.StatusOK) ||
			a.Status == http.StatusOK && (t.Token != a.Token || a.Reply.Events != p.states[a.Position].Events) {
			l.wrong("once", "%+v has the turn %+v", *s, t)
		}
	}
	l.Logf("%d messages to %d actors", len(sent), len(pasts))
}

func (l *life) checkMailAndTimers(pasts map[string]*past) {
	owed, fees, fired, latest := map[body]int{}, 0, 0, int64(0)
	for actor, p := range pasts {
		key := actor[strings.Index(actor, "/")+1:]
		lastCharge, timers := map[string]int64{}, map[body]bool{}
		for _, t := range p.turns {
			switch b := t.Body; t.Message {
			case "customs_fee":
				b.Shipment, b.Number = key, p.states[t.Position].Fees
				owed[b]++
				fees++
			case "charge":
				b.Account = key
				owed[b]--
				if b.Number <= lastCharge[b.Shipment] {
					l.wrong("order", "%s has %+v after a later charge", actor, t)
				}
				lastCharge[b.Shipment] = b.Number
			case "set_deadline":
				timers[b] = true
			case "deadline":
				if !timers[b] || t.TimeMs < b.DueMs {
					l.wrong("timers", "%s has %+v, which is early or was not set", actor, t)
				}
				delete(timers, b)
				fired, latest = fired+1, max(latest, t.TimeMs-b.DueMs)
			}
		}
		for b := range timers {
			if time.Until(time.UnixMilli(b.DueMs)) < time.Hour || !strings.Contains(p.pending, `"`+b.Name+`"`) {
				l.wrong("timers", "%s has lost %+v: %s", actor, b, p.pending)
			}
		}
	}
	for fee, n := range owed {
		if n != 0 {
			l.wrong("fees", "%+v has %d turns more than its charge", fee, n)
		}
	}
	l.Logf("%d fees; %d timers fired, the latest by %d ms", fees, fired, latest)
}

func (l *life) checkBank(pasts map[string]*past) {
	l.bank.mu.Lock()
	defer l.bank.mu.Unlock()
	taken, sequels := map[string]int64{}, 0
	for _, d := range l.bank.debits {
		if d.status == http.StatusOK {
			taken[d.Account] += d.Cents
		}
	}
	for key := range accounts {
		p := pasts[fmt.Sprint("account/", key)]
		if got := taken[fmt.Sprint(key)]; got != p.now.ChargedCents || got != p.now.SettledCents {
			l.wrong("calls", "the bank took %d from account %d, which is %+v", got, key, p.now)
		}
		for _, t := range p.turns {
			if t.Message == "debited" {
				sequels++
			}
		}
	}
	if sequels != len(l.bank.debits) || len(l.bank.changed) > 0 {
		l.wrong("calls", "%d keys have had %d sequels, and these came with two requests: %v", len(l.bank.debits), sequels, l.bank.changed)
	}
	l.Logf("%d debits in %d attempts", len(l.bank.debits), l.bank.attempts)
}

func (l *life) checkReader(r *reader, pasts map[string]*past) {
	name, count := fmt.Sprintf("from %s in %d parts", r.start, r.parts), 0
	since := r.answered.UnixMilli() // it must have every later turn
	if r.start == "oldest" {
		since = l.upgraded.UnixMilli()
	}
	known := map[string]int64{}
	for _, s := range r.before {
		if s.first.Status == http.StatusOK && s.Type == "shipment" {
			known[s.Type+"/"+s.Key] = max(known[s.Type+"/"+s.Key], s.first.Position)
		}
	}
	for actor, p := range pasts {
		got, copies := r.turns[actor], r.copied[actor]
		skipped := len(p.turns) - len(got)
		if count += len(got); skipped < 0 || skipped > 0 && p.turns[skipped-1].TimeMs > since {
			l.wrong("feed", "%s: %s has %d turns, of which it got %d", name, actor, len(p.turns), len(got))
			continue
		}
		var shown int64
		if r.start == "copy" {
			if len(copies) > 0 {
				shown = copies[0].StatePosition
			}
			if len(copies) > 1 || len(copies) == 1 && !p.agrees(copies[0].State, shown) || shown < known[actor] || p.states[min(shown, int64(skipped))] != p.states[skipped] {
				l.wrong("copy", "%s: %s, known at %d, was copied as %+v, and its turns begin after %d", name, actor, known[actor], copies, skipped)
			}
		}
		for i, t := range got {
			if t.turn != p.turns[skipped+i] {
				l.wrong("feed", "%s: %s gave %+v for %+v", name, actor, t.turn, p.turns[skipped+i])
				break
			} else if r.states && (t.StatePosition < max(shown, t.Position) || !p.agrees(t.State, t.StatePosition)) {
				l.wrong("states", "%s: %s gave %+v with %+v, after a state at %d", name, actor, t, t.State, shown)
			}
			shown = t.StatePosition
		}
	}
	l.Logf("reader %s: %d actors copied, %d turns", name, len(r.copied), count)
}
