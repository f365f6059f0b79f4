package host_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// orders is the mail of one and the same turn of diary a, numbered from first. Each piece has
// diary b write its line and make a call, and all those calls are equal.
func (w *world) orders(first uint64, lines ...string) (mail []*pb.Mail) {
	return w.ordersOf(app.Cause(nil).Then(0, "turn"), first, lines...)
}

func (w *world) ordersOf(turn app.Cause, first uint64, lines ...string) (mail []*pb.Mail) {
	for i, line := range lines {
		body, err := json.Marshal(note{Line: line, Errand: &errand{Call: "bank", Request: "it"}})
		w.Must(err)
		mail = append(mail, &pb.Mail{Number: first + uint64(i), Message: "note", Body: body})
	}
	causes := turn.Effects(len(mail), func(int) []string { return []string{"mail"} }, func(i int) []byte { return mail[i].Body })
	for i, m := range mail {
		m.Cause = causes[i]
	}
	return mail
}

// relayPast delivers mail from a to b. It plays an operator, who is asked whether a piece that is parked is a repeat.
func (w *world) relayPast(mail []*pb.Mail, repeats func(number uint64) bool) {
	route := journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: "diary", Key: "b"}}
	for len(mail) > 0 {
		receipts := make(chan host.Receipt, 1)
		w.host.Load().Receive(&host.Delivery{Route: route, Mail: mail}, func(r host.Receipt, _ error) { receipts <- r })
		mail = mail[(<-receipts).Saved:]
		time.Sleep(time.Second)
		if parked := w.list(journal.ParkedList); len(parked) > 0 {
			w.Must(w.unpark(parked[0], repeats(mail[0].Number)).err)
		}
	}
	time.Sleep(time.Second)
}

// A turn is lost to a forced recovery, and when it is taken again its like messages are more, or others.
// Each order must be carried out once, and each needs a payment of its own.
func TestBugRecoveryDropsEqualCall(t *testing.T) {
	for name, c := range map[string]struct {
		lost    string
		arrived int // of those
		again   string
		want    string
		asked   int // how often an operator is
	}{
		"one, and then two equal":           {"x", 1, "xx", "xx", 1},
		"one, and then another behind it":   {"x", 1, "xy", "xy", 1},
		"one, and then another before it":   {"y", 1, "xy", "yx", 2},
		"the same, sent the other way":      {"y", 1, "yx", "yx", 2},
		"one, and then another instead":     {"x", 1, "y", "xy", 1},
		"two, and then one between them":    {"xz", 2, "xyz", "xzy", 2},
		"one of two came, and is now alone": {"yx", 1, "y", "y", 1},
		"one of two came, and is now first": {"yx", 1, "yz", "yz", 2},
		"one of three came, and no change":  {"yxz", 1, "zyx", "yzx", 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				var bank outside
				w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
				w.moveTo(w.Nodes[1])
				letters := func(s string) (lines []string) {
					for _, r := range s {
						lines = append(lines, string(r))
					}
					return lines
				}
				came, again, asked := letters(c.lost)[:c.arrived], letters(c.again), 0
				w.relayPast(w.orders(1, letters(c.lost)...)[:c.arrived], nil)
				w.moveTo(w.Nodes[2])
				w.relayPast(w.orders(afterRecovery, again...), func(number uint64) bool {
					asked++
					i := int(number - afterRecovery)
					return slices.Contains(came, again[i]) && !slices.Contains(again[:i], again[i])
				})

				var done string
				for _, turn := range w.history("b") {
					var n note
					if turn.Outcome == "applied" && turn.Message == "note" {
						w.Must(json.Unmarshal(turn.Body, &n))
					}
					done += n.Line
				}
				if _, keys, _ := bank.seen(); done != c.want || keys != len(done) || asked != c.asked {
					t.Errorf("the orders %q were carried out with %d payments and %d questions, want %q and %d questions", done, keys, asked, c.want, c.asked)
				}
			})
		})
	}
}

// Mail that an operator has found to be news has a turn of its own. What that sends must not
// be taken for the first turn's mail, by a receiver that looks because this actor was recovered too.
func TestMailThatIsRetriedAsNewsHasANewCause(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
		w.moveTo(w.Nodes[1])
		for i, line := range []string{"first", "second"} {
			mail := w.orders(uint64(i)*(afterRecovery-1)+1, line)
			body, err := json.Marshal(note{Line: line, Tell: "c", Then: &note{Line: "pay", Errand: &errand{Call: "bank", Request: "it"}}})
			w.Must(err)
			mail[0].Body = body
			w.relayPast(mail, func(uint64) bool { return false })
		}
		w.wantLines("c", "pay", "did it", "pay", "did it")
		if _, keys, _ := bank.seen(); keys != 2 {
			t.Errorf("two payments have %d keys", keys)
		}
	})
}

// The turn that is taken again is itself one of two siblings. It sends as many as before, and the one that had come has another rank.
func TestBugRecoveryRepeatsMailOfASibling(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
		w.moveTo(w.Nodes[1])
		turn := w.orders(1, "one", "two")[0].Cause
		w.relayPast(w.ordersOf(turn, 1, "y", "x")[:1], nil)
		w.relayPast(w.ordersOf(turn, afterRecovery, "y", "z"), func(number uint64) bool { return number == afterRecovery })
		w.wantLines("b", "y", "did it", "z", "did it")
	})
}
