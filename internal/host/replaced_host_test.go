package host_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/host"
)

// Its successor may have erased the reply, or forgotten the id.
func TestCutOffHostTellsNothingOfAReceiptThatCanChange(t *testing.T) {
	for name, c := range map[string]struct{ message, first, again string }{
		"a reply":     {"query", `{"Note":{"Line":"secret"}}`, `{"Note":{"Line":"secret"}}`},
		"a reason":    {"note", `{"Refuse":true}`, `{"Refuse":true}`},
		"a reused id": {"note", `{"Line":"one"}`, `{"Line":"other"}`},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				send := func(request uint64, body string) answer {
					answered := make(chan answer, 1)
					s := &api.Send{Type: "diary", Key: "a", Message: c.message, ID: "id", Body: []byte(body)}
					w.host.Load().Send(s, request, time.Now().Add(time.Second), func(ack api.Ack, err error) { answered <- answer{ack, err} })
					return <-answered
				}
				send(1, c.first)
				if turns := w.history("a"); len(turns) != 1 {
					t.Fatalf("the first message had %d turns", len(turns))
				}
				w.Isolate(w.node)
				if a := send(2, c.again); !errors.Is(a.err, host.ErrNotHost) {
					t.Errorf("the repeat got %s, %v", a.Reply, a.err)
				}
			})
		})
	}
}

// Its successor may have cancelled the call.
func TestCutOffHostBeginsNoAttempt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, func(context.Context, int) error { return errors.New("down") })}
		w.moveTo(w.Nodes[1])
		w.run("a", "call", errand{Call: "bank"})
		time.Sleep(150 * time.Millisecond) // the first failure is saved
		w.Isolate(w.node)
		time.Sleep(5 * time.Second)
		if attempts, _, _ := bank.seen(); attempts != 1 {
			t.Errorf("the service had %d attempts, of which one began before the cut", attempts)
		}
	})
}
