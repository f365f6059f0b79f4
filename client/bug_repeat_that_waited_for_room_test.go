package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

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
