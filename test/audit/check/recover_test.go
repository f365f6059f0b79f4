package check

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

func TestRecoveryExcusesNoAnswerOfACutOffHost(t *testing.T) {
	const s, actor = record.Second, "locker/a"
	loss := &record.Loss{Laggard: "n1", Lagging: 10 * s, Cut: 11 * s, At: 14 * s, Shards: []int{0}}
	adopted := record.Turn{Position: 1, Token: 1, Node: "n1", TimeMs: (12 * s).Ms(), Message: "poke", ID: "m", Outcome: "applied"}
	for _, c := range []struct {
		name, node string
		answer     record.Answer
		wrong      bool
	}{
		{"it says that it does not know", "n1", record.Answer{Status: http.StatusServiceUnavailable}, false},
		{"its successor takes the position", "n2", record.Answer{Status: http.StatusOK, Position: 1, Token: 2}, false},
		{"it acknowledges the turn", "n1", record.Answer{Status: http.StatusOK, Position: 1, Token: 1}, true},
		{"it does so through another node", "n2", record.Answer{Status: http.StatusOK, Position: 1, Token: 1}, true},
	} {
		j := &judge{facts: study([]*record.Event{
			{Kind: record.Placement, Actor: actor},
			{Kind: record.Send, Start: 12 * s, End: 13 * s, Node: c.node, Actor: actor, ID: "m", Answer: c.answer},
			{Kind: record.Recovery, Start: 40 * s, Loss: loss},
			{Kind: record.Journal, Start: 50 * s, End: 50 * s, Actor: actor, Answer: record.Answer{Turns: []record.Turn{adopted}}},
		})}
		if adoptedUnseen(j); (len(j.Violations) > 0) != c.wrong {
			t.Errorf("%s: the violations are %q", c.name, j.Violations)
		}
	}
}

func TestForgeriesPassOverLettersThatARecoveryExcuses(t *testing.T) {
	const a, b = "locker/a", "locker/b"
	s := &story{now: 1e5 * record.Second, journals: map[string][]record.Turn{}}
	s.add(record.Event{Kind: record.Placement, Actor: b})
	loss, serial := &record.Loss{Lagging: s.now, Shards: []int{0}}, int64(0)
	exchange := func() {
		serial += 2
		letter, question := record.Body{Serial: serial - 1}, record.Body{Serial: serial}
		s.send(a, fmt.Sprint(letter.Serial), "tell", record.Body{Serial: letter.Serial, To: "b", By: "mail"}, record.Reply{})
		s.turn(b, record.Turn{Message: "letter", From: a}, letter)
		s.send(a, fmt.Sprint(serial), "tell", record.Body{Serial: serial, To: "b", By: "question", TimeoutMs: 1000}, record.Reply{})
		quiz := s.turn(b, record.Turn{Message: "quiz", From: a}, question)
		s.turn(a, record.Turn{Message: "answered", From: b, Result: record.Result{Outcome: "replied", Reply: record.JSON(fmt.Sprint(quiz.Position))}}, question)
	}
	exchange() // in doubt
	loss.At = s.now
	s.add(record.Event{Kind: record.Recovery, Loss: loss})
	exchange()
	exchange()
	for _, actor := range []string{a, b} {
		s.add(record.Event{Kind: record.Journal, Actor: actor, Answer: record.Answer{Turns: s.journals[actor]}})
	}

	verdict := All(s.events)
	for _, g := range Forgeries() {
		if g.Check != "mail" && g.Check != "asks" || g.What == "a letter lost in an upgrade" {
			continue
		}
		if tried, caught := verdict.Try(g); !caught {
			t.Errorf("%s did not notice %s; it was tried: %v", g.Check, g.What, tried)
		}
	}
}
