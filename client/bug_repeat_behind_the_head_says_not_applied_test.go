package client_test

// ErrUnknown says to send the message again with its id, and any other error means "not applied".
// So a repeat of a message that the Client is still sending must fail with ErrUnknown, wherever
// in its line that message is.

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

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
