package client_test

// The messages that opened a shard's breaker may all leave, and then nothing waits to close it.
// Once the shard has recovered it must get messages again, even while another shard is down
// and has filled the room for those that are not working.

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestBugBreakerStaysOpenForGood(t *testing.T) {
	const down, healthy = 0, 1
	inWorld(t, client.Config{MaxPendingBytes: 64 << 10}, func(w *world) {
		w.warm()
		var failingOver atomic.Bool
		w.Play(standin.Script{Stranded: func(shard int) bool { return shard == down }, Before: func(_ int, s *api.Send) *api.Error {
			if shard := standin.ShardOf(s.Actor()); shard == down || shard == healthy && failingOver.Load() {
				return standin.Hang
			}
			return nil
		}})
		for i := 0; !errors.Is(w.c.Go(w.Context(), payment(keyOn(down, i), "a", client.InOrder), nil), client.ErrBacklog); i++ {
			time.Sleep(20 * time.Millisecond)
		}
		w.send(w.Context(), keyOn(healthy, 0), "before", client.InOrder).want(nil)

		// The other shard has a failover of 3 s, which one impatient message meets.
		failingOver.Store(true)
		impatient, cancel := context.WithTimeout(w.Context(), 2*time.Second)
		defer cancel()
		w.send(impatient, keyOn(healthy, 1), "during", client.AnyOrder)
		time.Sleep(3 * time.Second)
		failingOver.Store(false)

		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Minute)
		defer cancel()
		if _, err := w.c.Send(ctx, payment(keyOn(healthy, 0), "after", client.InOrder)); err != nil {
			w.Errorf("a minute after the shard came back, Send waited for 10 minutes: %v; and Go says: %v",
				err, w.c.Go(w.Context(), payment(keyOn(healthy, 0), "after", client.InOrder), nil))
		}
	})
}
