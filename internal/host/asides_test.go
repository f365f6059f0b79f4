package host_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// What stayed in an account would hold callers back for as long as the node runs.
func TestAsidesLeaveTheirAccountsWhetherSavedOrLost(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		const state = 100 << 10
		attempts := make(chan struct{})
		w.providers = []actor.Provider{actor.Service[string, string]("bank").Provide(func(ctx context.Context, _, _ string) (string, error) {
			select {
			case <-attempts:
			case <-ctx.Done():
			}
			return "", errors.New("down")
		}, actor.Limits{Timeout: time.Hour})}
		w.moveTo(w.Nodes[1])
		h := w.host.Load()
		want := func(when string, inCallers, inShared bool) {
			t.Helper()
			callers, shared := h.Unsaved()
			if inCallers && callers < state || !inCallers && callers != 0 || inShared && shared < 2*state || !inShared && shared != 0 {
				t.Errorf("%s, callers have %d bytes, and %d are shared", when, callers, shared)
			}
		}
		for _, key := range []string{"settles", "parks", "calls"} {
			w.Must(w.send(key, note{Line: "x", Repeat: state}).err)
		}
		w.tell("sender", "parks", note{Line: "poison", Panic: true})
		w.run("calls", "call", errand{Call: "bank"})
		time.Sleep(30 * time.Second)
		parked := w.wantParked(1)[0]
		want("once mail is parked", false, false)

		w.Isolate(w.node)
		attempts <- struct{}{}
		h.Unpark(ident.Actor{Type: "diary", Key: "parks"}, parked.ID, false, func(api.Ack, error) {})
		h.Send(&api.Send{
			Type: "diary", Key: "settles", Message: "note", ID: "fails", Body: []byte(`{"Panic": true}`),
			Caller: api.Caller{Token: "heavy"}, Attempt: api.Attempt{Sender: "heavy", Number: 1, Settle: true},
		}, 1<<16, time.Now().Add(time.Minute), func(api.Ack, error) {})
		time.Sleep(300 * time.Millisecond)
		want("while three asides wait", true, true)
		time.Sleep(30 * time.Second)
		want("once they are lost", false, false)
	})
}

// A failure that is settled takes an aside and no turn. Replicas write the large state again all the same, so it puts the shard behind.
func TestBugAsidesInNoAccount(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		const actors = 2
		for i := range actors {
			w.Must(w.send(fmt.Sprint(i), note{Line: "x", Repeat: 600 << 10}).err)
		}
		for _, n := range w.Nodes {
			n.DelaySyncs(time.Second)
			defer n.DelaySyncs(0)
		}
		h := w.host.Load()
		for round, token := range []string{"heavy", "next"} {
			var all sync.WaitGroup
			for i := range actors {
				all.Add(1)
				h.Send(&api.Send{
					Type: "diary", Key: fmt.Sprint(i), Message: "note", ID: token, Body: []byte(`{"Panic": true}`),
					Caller: api.Caller{Token: token}, Attempt: api.Attempt{Sender: token, Number: 1, Settle: true},
				}, uint64((round+1)<<16+i), time.Now().Add(time.Minute), func(_ api.Ack, err error) {
					defer all.Done()
					if failure, ok := err.(*api.Error); !ok || !failure.Settled {
						t.Errorf("the failure is not settled: %v", err)
					}
				})
			}
			time.Sleep(700 * time.Millisecond)
			for _, who := range []string{"heavy", "next"} {
				if delay := h.CommitDelay(0, api.Caller{Token: who}); (delay > 0) != (who == token) {
					t.Errorf("while the asides of %q wait, %q answers for %v", token, who, delay)
				}
			}
			all.Wait()
		}
	})
}
