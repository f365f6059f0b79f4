package client_test

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/standin"
)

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
