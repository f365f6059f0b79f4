package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// The host does not fail, so nothing of it is stalled. It only takes less than it is offered.
func TestSlowHostDelaysOnlyItsOwnActors(t *testing.T) {
	inWorld(t, client.Config{MaxPendingBytes: 1 << 20}, func(w *world) {
		w.warm()
		var next time.Time
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if standin.HostOf(s.Actor()) != 1 {
				return nil
			} else if time.Now().Before(next) {
				return scripted(api.CodeOverloaded)
			}
			next = time.Now().Add(100 * time.Millisecond)
			return nil
		}})
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		for caller := range 100 {
			go func() {
				for i := 0; w.c.Go(ctx, payment(keyOn(1, caller*1000+i), "a", client.InOrder), nil) == nil; i++ {
				}
			}()
		}
		time.Sleep(time.Second)
		for i := range 100 {
			patient, stop := context.WithTimeout(ctx, 10*time.Millisecond)
			w.send(patient, keyOn(0, i), "a", client.InOrder).want(nil)
			stop()
		}
	})
}

// Any other node could only pass the message on to the same host, one by one and at a cost to both.
func TestRefusedMessageReturnsToItsHost(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		refusals := 0
		w.Play(standin.Script{Before: func(node int, _ *api.Send) *api.Error {
			if node != 1 {
				w.Errorf("after %d refusals it went to node %d", refusals, node)
			}
			if refusals++; refusals <= 5 {
				return scripted(api.CodeOverloaded)
			}
			return nil
		}})
		w.send(w.Context(), keyOn(1, 0), "a", client.InOrder).want(nil)
	})
}
