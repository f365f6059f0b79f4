package client_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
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

// ErrUnknown says to send the message again with its id, and any other error means "not applied".
// So a repeat of a message that the Client is still sending must fail with ErrUnknown, wherever
// in its line that message is.

func TestBugRepeatBehindTheHeadSaysNotApplied(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(standin.Script{Before: func(int, *api.Send) *api.Error { return standin.Hang }}) // the shard has no host
		both := func() (a, b error) {
			ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
			defer cancel()
			first, second := w.send(ctx, "box", "a", client.InOrder), w.send(ctx, "box", "b", client.InOrder)
			return first.wait().err, second.wait().err
		}
		if a, b := both(); !errors.Is(a, client.ErrUnknown) || !errors.Is(b, client.ErrUnknown) {
			w.Fatalf("the rig is broken: %v; %v", a, b)
		}
		_, b := both() // as ErrUnknown advises

		w.Play(standin.Script{})
		time.Sleep(time.Minute)
		if turns := w.IDs(shipment("box")); !errors.Is(b, client.ErrUnknown) && slices.Contains(turns, "b") {
			w.Errorf("the repeat of b ended with %q, without ErrUnknown, and afterwards the client applied %q", b, turns)
		}
	})
}

// Two calls with one id wait for room, so neither finds the other when it begins. One is taken,
// and is in doubt when the time of both runs out. Neither may say "not applied".
func TestBugRepeatThatWaitedForRoomSaysNotApplied(t *testing.T) {
	inWorld(t, client.Config{MaxPendingBytes: 1}, func(w *world) {
		w.warm()
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if s.ID == "fee" {
				return standin.Hang
			}
			return nil
		}})
		w.slowTo(100 * time.Millisecond)
		filler := w.send(w.Context(), "box", "filler", client.InOrder)

		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		errs := make(chan error, 2)
		for range cap(errs) {
			go func() {
				_, err := w.c.Send(ctx, payment("box", "fee", client.InOrder))
				errs <- err
			}()
		}
		synctest.Wait()
		filler.want(nil)
		both := []error{<-errs, <-errs}

		w.Play(standin.Script{})
		time.Sleep(time.Minute)
		w.wantTurns("box", "filler", "fee")
		for _, err := range both {
			if !errors.Is(err, client.ErrUnknown) {
				w.Errorf("a call ended with %q, without ErrUnknown, and afterwards the client applied its id", err)
			}
		}
	})
}
