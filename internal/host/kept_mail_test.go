package host_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A turn of a sender is named by the lines that it sends. Those with x and y are for one id, which
// found one state or another. The turn r is for an id with ForgetID, and the turn - sends a late answer.
var sendersTurns = []string{"-", "x", "y", "yx", "r"}

// histories lists all that a sender can do in so many turns, or fewer.
func histories(turns int) [][]string {
	all := [][]string{nil}
	for i := 0; len(all[i]) < turns; i++ {
		for _, turn := range sendersTurns {
			if !hasTaken(all[i], turn) {
				all = append(all, append(slices.Clone(all[i]), turn))
			}
		}
	}
	return all
}

func hasTaken(history []string, turn string) bool {
	lines := strings.Join(history, "")
	return turn == "r" && strings.Contains(lines, "r") || strings.ContainsAny(turn, "xy") && strings.ContainsAny(lines, "xy")
}

func (w *world) mailOfHistory(history []string, first uint64, random *rand.Rand) (mail []*pb.Mail) {
	for _, turn := range history {
		if turn == "-" {
			mail = append(mail, &pb.Mail{Number: first + uint64(len(mail)), Exchange: app.RandomCause(random).Key(), Ending: uint32(app.Replied)})
			continue
		}
		cause := app.Cause(nil).Then(0, "kept id")
		if turn == "r" {
			cause = app.Cause(nil).Then(0, "waived id").Use(random)
		}
		body := func(i int) []byte { return fmt.Appendf(nil, `{"Line":"%c"}`, turn[i]) }
		for i, c := range cause.Effects(len(turn), func(int) []string { return []string{"mail"} }, body) {
			mail = append(mail, &pb.Mail{Number: first + uint64(len(mail)), Message: "note", Body: body(i), Cause: c})
		}
	}
	return mail
}

// relayTwice delivers mail twice over, with an operator who skips what the receiver has had. It says how often that one was asked.
func (w *world) relayTwice(to string, mail []*pb.Mail) (asked int) {
	route := journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: "diary", Key: to}}
	for range 2 {
		for rest := mail; len(rest) > 0; {
			receipts := make(chan host.Receipt, 1)
			w.host.Load().Receive(&host.Delivery{Route: route, Mail: rest}, func(r host.Receipt, _ error) { receipts <- r })
			if rest = rest[(<-receipts).Saved:]; len(rest) == 0 {
				break
			}
			time.Sleep(time.Millisecond)
			for _, parked := range w.list(journal.ParkedList) {
				var n note
				w.Must(json.Unmarshal(rest[0].Body, &n))
				w.Must(w.unpark(parked, strings.Contains(w.linesNoted(to), n.Line)).err)
				asked++
			}
		}
	}
	return asked
}

func (w *world) linesNoted(key string) (lines string) {
	for _, turn := range w.history(key) {
		var n note
		if turn.Outcome == "applied" {
			w.Must(json.Unmarshal(turn.Body, &n))
		}
		lines += n.Line
	}
	return lines
}

// Whatever turns a recovery loses and keeps, and whatever is then taken again, each line is applied once.
func TestLostAndKeptTurnsInEveryOrder(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		random, all := rand.New(rand.NewPCG(1, 1)), histories(2)
		for i, lost := range all {
			for j, kept := range all {
				to := fmt.Sprint(i, "-", j)
				if w.relayTwice(to, w.mailOfHistory(lost, 1, random)) > 0 {
					t.Errorf("of %q, some was parked with no recovery", lost)
				}
				again := slices.DeleteFunc([]string{"yx", "r"}, func(turn string) bool { return hasTaken(kept, turn) })
				w.relayTwice(to, w.mailOfHistory(kept, 1, random))
				w.relayTwice(to, w.mailOfHistory(again, afterRecovery, random))
				sent, noted := strings.Join(slices.Concat(lost, kept, again), ""), w.linesNoted(to)
				for _, line := range []string{"x", "y", "r"} {
					if strings.Count(noted, line) != min(strings.Count(sent, line), 1) {
						t.Errorf("with %q lost, %q kept and %q taken later, the receiver has %q", lost, kept, again, noted)
					}
				}
			}
		}
	})
}
