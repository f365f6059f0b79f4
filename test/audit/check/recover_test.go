package check

import (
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
