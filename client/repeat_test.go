package client_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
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
