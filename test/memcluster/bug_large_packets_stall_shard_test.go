package memcluster_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One node's link begins to lose its full-sized packets, as when a tunnel's MTU is wrong. An entry that is
// larger than a follower's window is fetched on the connection for calls, where it never arrives, while
// heartbeats pass on a connection of their own. The two sound replicas must take the shard over.
func TestBugLargePacketsStallShard(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var broken [3]atomic.Bool
		for i := range broken {
			c.Add().Tune = func(e *env.Env) { e.Net = narrowNet{e.Net, &broken[i]} }
		}
		c.Found(3)
		send := func(via *memcluster.Node, id string, noteBytes int) int {
			body := fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", noteBytes))
			r, _ := http.NewRequest("POST", via.URL+"/v1/actors/shipment/box/payment", strings.NewReader(body))
			r.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(r)
			c.Must(err)
			response.Body.Close()
			return response.StatusCode
		}
		_, placement := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
		host := 0
		for !strings.Contains(placement, fmt.Sprintf(`"host":"n%d"`, host+1)) {
			host++
		}
		sound := c.Nodes[(host+1)%3]
		if status := send(sound, "before", 0); status != http.StatusOK {
			t.Fatalf("before the fault: %d", status)
		}

		broken[host].Store(true)
		defer broken[host].Store(false)
		began := time.Now()
		send(sound, "large", 500_000)
		for send(sound, "small", 0) != http.StatusOK && time.Since(began) < 10*time.Minute {
			time.Sleep(time.Second)
		}
		if waited := time.Since(began); waited > 20*time.Second {
			_, placement = sound.Get("/v1/actors/shipment/box/placement")
			t.Errorf("a small send through a sound node failed for %v after n%d began to lose large packets: %s", waited.Round(time.Second), host+1, placement)
		}
	})
}

// narrowNet is a network on which, while it is broken, a stream gets no further than its first write of over 1,400 bytes.
type narrowNet struct {
	env.Network
	broken *atomic.Bool
}

func (n narrowNet) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &narrowConn{Conn: c, broken: n.broken}, nil
}

func (n narrowNet) Listen(addr string) (net.Listener, error) {
	l, err := n.Network.Listen(addr)
	if err != nil || strings.HasSuffix(addr, ":80") { // the clients' way is sound
		return l, err
	}
	return narrowListener{l, n.broken}, nil
}

type narrowListener struct {
	net.Listener
	broken *atomic.Bool
}

func (l narrowListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &narrowConn{Conn: c, broken: l.broken}, nil
}

type narrowConn struct {
	net.Conn
	broken *atomic.Bool
	stuck  atomic.Bool
}

func (c *narrowConn) Write(b []byte) (int, error) {
	if len(b) > 1400 && c.broken.Load() {
		c.stuck.Store(true)
	}
	if c.stuck.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}
