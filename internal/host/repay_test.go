package host_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

type (
	printer  struct{}
	printJob struct {
		Text   string
		Blanks int // the size of the reply
	}
)

func (m printJob) Answer(*actor.Turn[printer]) (string, error) {
	return strings.Repeat(" ", m.Blanks), nil
}

// The host's queue is slow here, so work that waits in it shows as time.
func TestRepeatsThatArePastTheQueueTakeNoOtherTokensTime(t *testing.T) {
	const repeats, large = 40, 200 << 10
	inTimerWorld(t, func(t *testing.T, w timerWorld) {
		w.moreTypes = []actor.Definition{actor.Define("printer", actor.OnQuestion[printJob]("print"))}
		w.moveAgain(w.node)
		answers := make(chan answer, repeats)
		send := func(times int, id, body string) {
			for range times {
				s := &api.Send{Type: "printer", Key: "a", Message: "print", ID: id, Body: []byte(body), Caller: api.Caller{Token: "noisy"}}
				w.host.Load().Send(s, 1, time.Now().Add(time.Minute), func(ack api.Ack, err error) { answers <- answer{ack, err} })
			}
		}

		send(1, "large body", fmt.Sprintf(`{"Text": %q}`, strings.Repeat("x", large)))
		w.Must((<-answers).err)
		began := time.Now()
		send(repeats, "large body", `{"Text": "tiny"}`)
		for range repeats {
			w.wantCode(<-answers, api.CodeIDReused)
		}
		if took := time.Since(began); took > 0 {
			t.Errorf("the repeats took %v, so they had the first body read", took)
		}

		body := fmt.Sprintf(`{"Blanks": %d}`, large)
		send(1, "large reply", body)
		w.Must((<-answers).err)
		send(repeats, "large reply", body)
		time.Sleep(time.Second + time.Microsecond)
		w.queue.Refused(admission.ErrMemory) // so that it says who waits
		if waiting := w.queue.Overload().Tokens; !slices.Equal(waiting, []string{"noisy"}) {
			t.Errorf("the tokens that wait are %q", waiting)
		}
		for range repeats {
			w.Must((<-answers).err)
		}
	})
}
