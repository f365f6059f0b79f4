//go:build openbugs

package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// One message to a sound actor has thousands that hang both before and behind it, so it is neither the next nor the newest.
func TestBugLoneCallWaitsAmongHungOnes(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if s.ID == "hung" {
				return standin.Hang
			}
			return nil
		}})
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		const eachSide = 1000
		for i := range eachSide {
			w.send(ctx, keyOn(0, i), "hung", client.InOrder)
		}
		sound := w.send(ctx, keyOn(0, 2*eachSide), "a", client.InOrder)
		for i := range eachSide {
			w.send(ctx, keyOn(0, eachSide+i), "hung", client.InOrder)
		}
		if took := sound.want(nil).took; took > 8*time.Second {
			w.Errorf("the one sound message took %v", took)
		}
	})
}
