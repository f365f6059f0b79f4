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

// Large messages keep coming. Some are pushed to the followers, and some fetched.
func TestHostThatLosesLargePacketsHoldsNoSendUp(t *testing.T) {
	for _, size := range []int{2000, 20_000, 500_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				var broken [3]atomic.Bool
				for i := range broken {
					c.Add().Tune = func(e *env.Env) { e.Net = narrowNet{e.Net, &broken[i]} }
				}
				c.Found(3)
				hostedBy := func(i int) bool {
					_, placement := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
					return strings.Contains(placement, fmt.Sprintf(`"host":"n%d"`, i+1))
				}
				host := 0
				for !hostedBy(host) {
					host++
				}
				send := func(id int) bool {
					body := fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", size))
					r, _ := http.NewRequest("POST", c.Nodes[(host+1)%3].URL+"/v1/actors/shipment/box/payment", strings.NewReader(body))
					r.Header.Set("Idempotency-Key", fmt.Sprint(id))
					response, err := c.HTTP.Do(r)
					c.Must(err)
					response.Body.Close()
					return response.StatusCode == http.StatusOK
				}

				broken[host].Store(true)
				defer broken[host].Store(false)
				var waited time.Duration
				for id, began := 0, time.Now(); time.Since(began) < 2*time.Minute; id++ {
					sent := time.Now()
					for !send(id) && time.Since(sent) < time.Minute {
						time.Sleep(200 * time.Millisecond)
					}
					if waited += time.Since(sent); time.Since(sent) > 15*time.Second {
						t.Fatalf("send %d waited %v", id, time.Since(sent))
					}
					time.Sleep(3 * time.Second)
				}
				if waited > 40*time.Second {
					t.Errorf("sends waited for %v of two minutes", waited)
				}
			})
		})
	}
}

// Full-sized packets are lost on their way to a host. It never sees the large messages, so it has
// no sign of trouble of its own. The two other replicas could take them, and must get the shard.
func TestBugLargePacketsNeverReachHost(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		broken := map[string]*atomic.Bool{}
		for range 3 {
			n := c.Add()
			broken[n.IP] = new(atomic.Bool)
			n.Tune = func(e *env.Env) { e.Net = narrowWayIn{e.Net, broken} }
		}
		c.Found(3)
		_, placement := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
		host := 0
		for !strings.Contains(placement, fmt.Sprintf(`"host":"n%d"`, host+1)) {
			host++
		}
		served := func(id string, noteBytes int) bool {
			body := fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", noteBytes))
			for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
				r, _ := http.NewRequest("POST", c.Nodes[(host+1)%3].URL+"/v1/actors/shipment/box/payment", strings.NewReader(body))
				r.Header.Set("Idempotency-Key", id)
				response, err := c.HTTP.Do(r)
				c.Must(err)
				if response.Body.Close(); response.StatusCode == http.StatusOK {
					return true
				}
			}
			return false
		}

		broken[c.Nodes[host].IP].Store(true)
		defer broken[c.Nodes[host].IP].Store(false)
		if !served("large", 20_000) {
			t.Errorf("a large send never reached its host; a small one after it was served: %v", served("small", 0))
		}
	})
}

// narrowWayIn is a narrowNet for the connections that are dialled to a broken address.
type narrowWayIn struct {
	env.Network
	broken map[string]*atomic.Bool
}

func (n narrowWayIn) Dial(ctx context.Context, addr string) (net.Conn, error) {
	ip, _, _ := net.SplitHostPort(addr)
	if broken := n.broken[ip]; broken != nil {
		return narrowNet{n.Network, broken}.Dial(ctx, addr)
	}
	return n.Network.Dial(ctx, addr)
}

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

// narrowPair is a [narrowNet] for the connections with one node.
type narrowPair struct {
	env.Network
	peer   string
	broken *atomic.Bool
}

func (n narrowPair) narrow(c net.Conn, err error) (net.Conn, error) {
	if err != nil || !strings.HasPrefix(c.RemoteAddr().String(), n.peer+":") {
		return c, err
	}
	return &narrowConn{Conn: c, broken: n.broken}, nil
}

func (n narrowPair) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.narrow(n.Network.Dial(ctx, addr))
}

func (n narrowPair) Listen(addr string) (net.Listener, error) {
	l, err := n.Network.Listen(addr)
	return narrowPairListener{l, n}, err
}

type narrowPairListener struct {
	net.Listener
	link narrowPair
}

func (l narrowPairListener) Accept() (net.Conn, error) { return l.link.narrow(l.Listener.Accept()) }

func TestBugLinkThatDropsLargePacketsStarvesAReplica(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var broken atomic.Bool
		for _, peer := range []string{"10.0.0.2", "10.0.0.1"} {
			c.Add().Tune = func(e *env.Env) { e.Net = narrowPair{e.Net, peer, &broken} }
		}
		c.Found(3, `"shards": 6`)
		broken.Store(true)
		defer broken.Store(false)
		for i := range 40 {
			oldDisksCall(c, c.Nodes[2], fmt.Sprintf("/v1/actors/shipment/s%d/payment", i), fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", 2000)))
			time.Sleep(time.Second)
		}
		for _, n := range clusterAsSeenBy(c, c.Nodes[2]).Nodes {
			if n.Behind {
				t.Errorf("%s is behind, although n3 could pass its entries on", n.Name)
			}
		}
		if _, body := c.Nodes[2].Get("/v1/cluster/vitals"); !strings.Contains(body, "n1 cannot dial n2") {
			t.Error("the doctor does not name the link")
		}

		broken.Store(false)
		time.Sleep(20 * time.Second)
		if got := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; got != 0 {
			t.Errorf("after the heal %d shards count as under-replicated", got)
		}
	})
}
