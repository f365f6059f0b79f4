package client_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestRepeatThatIsNeverTakenSharesTheDoubt(t *testing.T) {
	inWorld(t, client.Config{MaxPendingBytes: 1}, func(w *world) {
		w.Play(failing("a", math.MaxInt, standin.Hang))
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		w.send(ctx, "box", "a", client.InOrder).want(ended(context.DeadlineExceeded, true))

		for id, unknown := range map[string]bool{"a": true, "b": false} {
			w.send(ctx, "box", id, client.AnyOrder).want(ended(context.DeadlineExceeded, unknown))
			w.send(w.Context(), "box", id, client.InOrder).want(ended(client.ErrBacklog, unknown))
		}
		w.c.Close()
		w.chain("box", "a")[0].want(ended(client.ErrClosed, true))
		w.chain("box", "b")[0].want(ended(client.ErrClosed, false))
	})
}

func TestMessageKeepsItsPlaceOnceItsRepeatIsToldUnknown(t *testing.T) {
	for name, patience := range map[string][2]time.Duration{"first ends first": {time.Second, 2 * time.Second}, "repeat ends first": {2 * time.Second, time.Second}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.Play(failing("held", math.MaxInt, scripted(api.CodeOverloaded)))
				var calls []*sent
				for _, limit := range patience {
					ctx, cancel := context.WithTimeout(w.Context(), limit)
					defer cancel()
					calls = append(calls, w.send(ctx, "box", "held", client.InOrder))
				}
				calls[0].wait()
				calls[1].want(ended(context.DeadlineExceeded, true))
				w.Play(standin.Script{})
				w.chain("box", "released")[0].want(nil)
				w.wantTurns("box", "held", "released")
			})
		})
	}
}

func TestRepeatThatTakesTheTurnItselfIsNoDuplicate(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(failing("a", math.MaxInt, scripted(api.CodeOverloaded)))
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		first, repeat := w.send(ctx, "box", "a", client.InOrder), w.send(w.Context(), "box", "a", client.InOrder)
		first.want(ended(context.DeadlineExceeded, false))
		var takenIn uint64
		w.Play(standin.Script{After: func(s *api.Send, r *api.Result) {
			if r.Ack.TakenIn = takenIn; takenIn == 0 {
				takenIn, *r = s.Attempt.Number, api.Result{Err: scripted(api.CodeUnavailable)}
			}
		}})
		if repeat.want(nil).ack.Duplicate {
			t.Error("no call was told that it had applied the message")
		}
	})
}
