package client_test

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/standin"
)

// The messages that opened a shard's breaker may all leave, and then nothing waits to close it.
// Once the shard has recovered it must get messages again, even while another shard is down
// and has filled the room for those that are not working.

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

// hangingConn loses what is written to it, once the node behind it hangs.
type hangingConn struct {
	net.Conn
	hung *atomic.Bool
}

func (c hangingConn) Write(p []byte) (int, error) {
	if c.hung.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// A balancer leads new connections to a sound node, and leaves those that are open with the one that hangs.
func TestBugIdleConnectionsLeadToAHungNode(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		var hung atomic.Bool
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := w.Dial(ctx, address)
			if err != nil || hung.Load() {
				return conn, err
			}
			return hangingConn{conn, &hung}, nil
		}
		own, err := client.New(client.Config{URLs: w.URLs[:1], Types: types, Rand: env.Seeded(1, 1), Dial: dial})
		if err != nil {
			w.Fatal(err)
		}
		defer own.Close()
		w.c = own
		w.Play(standin.Script{Advertise: func(int) string { return w.URLs[0] }})
		w.warm()
		var reads sync.WaitGroup
		for i := range 100 {
			reads.Go(func() {
				if _, err := own.Read(w.Context(), "shipment", "box"+strconv.Itoa(i)); err != nil {
					w.Error(err)
				}
			})
		}
		reads.Wait()
		time.Sleep(time.Second)

		hung.Store(true)
		w.send(w.Context(), "box", "a", client.InOrder).want(nil).within(10 * time.Second)
	})
}
