package host_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// ordersDone is the lines of the orders that diary b has carried out.
func (w *world) ordersDone() (done string) {
	for _, turn := range w.history("b") {
		var n note
		if turn.Outcome == "applied" && turn.Message == "note" {
			w.Must(json.Unmarshal(turn.Body, &n))
		}
		done += n.Line
	}
	return done
}

// A cut-off host and its successor have both taken one message, in other states. A forced recovery loses the
// successor's turn, whose mail has come, and keeps the other, whose mail has the same numbers and causes.
func TestBugRecoveryMistakesKeptMail(t *testing.T) {
	for name, c := range map[string]struct {
		lost    string
		arrived int // of those
		kept    string
		want    string
		asked   int // how often an operator is
	}{
		"one, and then two equal":           {"x", 1, "xx", "xx", 1},
		"one, and then another behind it":   {"x", 1, "xy", "xy", 1},
		"one, and then another before it":   {"y", 1, "xy", "yx", 2},
		"one, and then another instead":     {"x", 1, "y", "xy", 1},
		"two, and then one between them":    {"xz", 2, "xyz", "xzy", 2},
		"one of two came, and is now alone": {"yx", 1, "y", "y", 1},
		"one of two came, and is now first": {"yx", 1, "yz", "yz", 2},
		"one of three came, and no change":  {"yxz", 1, "zyx", "yzx", 0},
		"all came, and no change":           {"xyz", 3, "xyz", "xyz", 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				var bank outside
				w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
				w.moveTo(w.Nodes[1])
				lost, kept, asked := strings.Split(c.lost, ""), strings.Split(c.kept, ""), 0
				w.relayPast(w.orders(1, lost...)[:c.arrived], nil)
				w.moveTo(w.Nodes[2])
				for range 2 { // the second time, a receipt was lost
					w.relayPast(w.orders(1, kept...), func(number uint64) bool {
						asked++
						i := int(number - 1)
						return slices.Contains(lost[:c.arrived], kept[i]) && !slices.Contains(kept[:i], kept[i])
					})
				}
				done := w.ordersDone()
				if _, keys, _ := bank.seen(); done != c.want || keys != len(done) || asked != c.asked {
					t.Errorf("the orders %q were carried out with %d payments and %d questions, want %q and %d questions", done, keys, asked, c.want, c.asked)
				}
			})
		})
	}
}

// keepAnswersBefore plays a recovery of diary a. Its lost turns' mail has come. Its kept turns
// have answers under those numbers, and then more mail. The operator skips all that is parked.
func (w *world) keepAnswersBefore(lost, kept func(first uint64) []*pb.Mail, first uint64) {
	w.providers = []actor.Provider{new(outside).provide("bank", actor.Limits{}, succeed)}
	w.moveTo(w.Nodes[1])
	w.Must((<-w.begin("b", "ask", "", note{Tell: "a", Then: &note{}})).err)
	var answers []*pb.Mail
	for _, m := range lost(first) {
		answers = append(answers, &pb.Mail{Number: m.Number, Exchange: app.Cause(m.Cause).Key(), Ending: uint32(app.Replied)})
	}
	for _, mail := range [][]*pb.Mail{lost(first), answers, kept(first + uint64(len(answers)))} {
		w.relayPast(mail, func(uint64) bool { return true })
	}
}

// Answers have no causes, and nobody waits for these any more, so nothing shows that their numbers were used before.
// The orders behind them have come already.
func TestBugKeptAnswersHideARepeat(t *testing.T) {
	for name, c := range map[string]struct {
		lines string
		first uint64
	}{"one": {"a", 1}, "many": {"abcdefghijkl", 1}, "at a second recovery": {"a", afterRecovery}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				orders := func(first uint64) (mail []*pb.Mail) {
					for i, line := range strings.Split(c.lines, "") {
						mail = append(mail, w.ordersOf(app.Cause(nil).Then(0, line), first+uint64(i), line)...)
					}
					return mail
				}
				w.keepAnswersBefore(orders, orders, c.first)
				if done := w.ordersDone(); done != c.lines {
					t.Errorf("the orders %q were carried out, want %q", done, c.lines)
				}
			})
		})
	}
}

// The kept turn is an answer that is still awaited. It is applied once, however often it comes.
func TestBugRecoveryLosesKeptAnswer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		questions := make(chan *pb.Mail, 1)
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			questions <- d.Mail[0]
			done(host.Receipt{Saved: 1})
		})))
		w.run("b", "ask", errand{Ask: "a", Within: time.Hour})
		answer := &pb.Mail{Number: 1, Exchange: (<-questions).Exchange, Ending: uint32(app.Replied), Body: []byte(`"answer"`)}
		w.relayLines(1, "lost")
		for range 2 {
			w.relayPast([]*pb.Mail{answer}, nil)
		}
		w.relayLines(2, "lost", "new")
		w.wantLines("b", "ask", "lost", "answer", "new")
	})
}
