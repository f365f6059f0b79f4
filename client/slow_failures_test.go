package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/standin"
)

// A handler that fails slowly gets its attempt a 503, and the host keeps the failure for a minute. If that
// befalls many actors of one shard, its breaker must not space their attempts so widely that none is ever told.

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

// A handler may run for 2 s, and the Go client has every attempt answered within 1 s. If a handler
// fails between the two, its sender must still be told, and the actor's later messages must not hang.

type report struct{ Pages int }

type render struct{ Ms int }

var renderings atomic.Int64

func (m render) Apply(t *actor.Turn[report]) error {
	if m.Ms > 0 {
		renderings.Add(1)
		time.Sleep(time.Duration(m.Ms) * time.Millisecond)
		panic("a bug at the end of long work")
	}
	t.State.Pages++
	return nil
}

func TestBugSlowFailureIsNeverTold(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("report", actor.On[render]("render"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		send := func(id, body string) error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			_, err := c.Client.Send(ctx, client.Message{Type: "report", Key: "r", Name: "render", ID: id, Body: []byte(body)})
			return err
		}
		renderings.Store(0)
		if err := send("bad", `{"Ms": 1200}`); errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the handler has panicked %d times in two minutes, and the caller has only: %v", renderings.Load(), err)
		}
		if err := send("good", `{}`); errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the next message was neither applied nor told that it is blocked, and the handler has now run %d times: %v", renderings.Load(), err)
		}
	})
}
