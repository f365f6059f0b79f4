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

// afterRecovery is the number of a sender's first mail after its first forced recovery.
const afterRecovery = 1<<40 + 1

// relayLines plays the relay of diary a, whose mail to diary b is numbered from first. The first
// word of a line is its cause, which is random if it begins with "~". A line that ends in "?" is a question.
// It returns how many are left unsaved.
func (w *world) relayLines(first uint64, lines ...string) (left int) {
	d := &host.Delivery{Route: journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: "diary", Key: "b"}}}
	for i, line := range lines {
		body, err := json.Marshal(note{Line: line})
		w.Must(err)
		m := &pb.Mail{Number: first + uint64(i), Message: "note", Body: body, Cause: app.Cause(nil).Then(0, strings.Fields(line)[0])}
		if strings.HasPrefix(line, "~") {
			m.Cause = app.RandomCause(rand.New(rand.NewPCG(uint64(len(line)), 0))).Then(0, line)
		}
		if strings.HasSuffix(line, "?") {
			m.Exchange = app.Cause(nil).Then(m.Number).Key()
			m.Message, m.Body = "query", fmt.Appendf(nil, `{"Note":%s}`, body)
		}
		d.Mail = append(d.Mail, m)
	}
	for try := 0; try < 3 && len(d.Mail) > 0; try++ {
		receipts := make(chan host.Receipt, 1)
		w.host.Load().Receive(d, func(r host.Receipt, _ error) { receipts <- r })
		d.Mail = d.Mail[(<-receipts).Saved:]
	}
	return len(d.Mail)
}

func numberedLines(prefix string, n int) (lines []string) {
	for i := range n {
		lines = append(lines, fmt.Sprint(prefix, i))
	}
	return lines
}

func TestMailOfARecoveredSenderIsAppliedOnce(t *testing.T) {
	many, words := numberedLines("m", 30), strings.Fields
	for name, c := range map[string]struct{ lost, kept, again, want []string }{
		"many are sent again":         {lost: many, again: append(words("new"), many...), want: words("new")},
		"a question is asked again":   {lost: words("q?"), again: words("q? r?"), want: words("r?")},
		"the kept are the same":       {lost: words("x y"), kept: words("x y z"), want: words("z")},
		"the kept are others":         {lost: many, kept: words("x y"), again: words("m0 z"), want: words("x y z")},
		"one that is kept came early": {lost: words("y"), kept: words("x y z"), want: words("x z")},
		"one that is kept came late":  {lost: words("p q x"), kept: words("x y"), want: words("y")},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				left := w.relayLines(1, c.lost...)
				for _, n := range w.Nodes[1:3] {
					left += w.relayLines(1, c.kept...)
					w.moveTo(n)
				}
				for range 2 {
					left += w.relayLines(afterRecovery, c.again...)
				}
				if left > 0 {
					t.Errorf("%d pieces were not taken", left)
				}
				w.wantLines("b", slices.Concat(c.lost, c.want)...)
			})
		})
	}
}

func TestMailThatComesAgainWithAnotherBodyWaitsForAnOperator(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.relayLines(1, "fee 1", "total 1")
		again := []string{"fee 2", "total 2", "new"}
		w.relayLines(afterRecovery, again...)
		w.moveTo(w.Nodes[1])
		time.Sleep(6 * time.Minute) // neither retries it
		w.wantLines("b", "fee 1", "total 1")
		for _, skip := range []bool{true, false} {
			w.Must(w.unpark(w.wantParked(1)[0], skip).err)
			w.relayLines(afterRecovery, again...)
		}
		w.wantParked(0)
		w.wantLines("b", "fee 1", "total 1", "total 2", "new")
	})
}

// A cut-off host and its successor have both taken a message that has ForgetID, each under a cause of its own.
func TestKeptMailWithARandomCauseWaitsForAnOperator(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.relayLines(1, "~lost")
		w.relayLines(1, "~kept")
		w.wantParked(1)
		w.wantLines("b", "~lost")
	})
}
