package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// Thousands of messages get no answer within any attempt, as when their handler overruns. Others follow, to sound actors.
func TestBugHungActorsStopAClientsOthers(t *testing.T) {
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
		for i := range 3000 {
			w.send(ctx, keyOn(0, i), "hung", client.InOrder)
		}
		time.Sleep(5 * time.Second)
		var sound []*sent
		for i := range 40 {
			sound = append(sound, w.send(ctx, keyOn(0, 3000+i), "a", client.InOrder))
		}
		var longest time.Duration
		for _, s := range sound {
			longest = max(longest, s.want(nil).took)
		}
		if longest > 8*time.Second {
			w.Errorf("a sound actor's message took %v", longest)
		}
	})
}
