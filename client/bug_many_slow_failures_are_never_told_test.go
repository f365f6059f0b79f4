package client_test

// A handler that fails slowly gets its attempt a 503, and the host keeps the failure for a minute. If that
// befalls many actors of one shard, its breaker must not space their attempts so widely that none is ever told.

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestBugManySlowFailuresAreNeverTold(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		failed := map[string]time.Time{}
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if time.Since(failed[s.Key]) < time.Minute {
				delete(failed, s.Key)
				return scripted(api.CodeHandlerFailed)
			}
			failed[s.Key] = time.Now()
			return scripted(api.CodeUnavailable)
		}})
		var all []*sent
		for i := range 1000 {
			all = append(all, w.send(w.Context(), keyOn(0, i), "a", client.InOrder))
		}
		for _, s := range all {
			s.want(func(err error) bool {
				return errors.Is(err, client.ErrUnknown) && api.HasCode(err, api.CodeHandlerFailed)
			})
		}
	})
}
