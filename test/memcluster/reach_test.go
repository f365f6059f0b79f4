package memcluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// hostsOf lists who answers for some actors, which between them lie in most shards.
func hostsOf(c *memcluster.Cluster) (hosts string) {
	for k := range 24 {
		r, _ := http.NewRequest("POST", fmt.Sprint(c.Nodes[1].URL, "/v1/actors/shipment/k", k, "/payment"), strings.NewReader(`{"cents": 1}`))
		r.Header.Set("Idempotency-Key", "p")
		response, err := c.HTTP.Do(r)
		c.Must(err)
		response.Body.Close()
		hosts += response.Header.Get(api.HeaderHost) + " "
	}
	return hosts
}

// closedDoor lets old connections to the first node be, and makes no new one. With keys, that
// is what the loss of large packets comes to, since a handshake has some.
type closedDoor struct {
	env.Network
	closed *atomic.Bool
}

func (n closedDoor) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if n.closed.Load() && strings.HasPrefix(addr, "10.0.0.1:") {
		<-ctx.Done()
		return nil, errors.New("no answer")
	}
	return n.Network.Dial(ctx, addr)
}

func TestHostThatCannotBeCalledGivesUpItsShardsUntilItCan(t *testing.T) {
	for _, nodes := range []int{3, 9} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				var closed atomic.Bool
				for range nodes {
					c.Add().Tune = func(e *env.Env) { e.Net = closedDoor{e.Net, &closed} }
				}
				c.Found(nodes, `"shards": 16`)
				time.Sleep(10 * time.Second)
				before := hostsOf(c)
				if !strings.Contains(before, "n1 ") {
					t.Fatal("n1 hosts none of the actors")
				}
				closed.Store(true)
				time.Sleep(15 * time.Second)
				for range 10 {
					if hosts := hostsOf(c); strings.Contains(hosts, "n1 ") {
						t.Fatalf("n1 has shards that cannot be called: %s", hosts)
					}
					time.Sleep(3 * time.Second)
				}
				closed.Store(false)
				if time.Sleep(15 * time.Second); hostsOf(c) != before {
					t.Error("the shards have not gone back")
				}
			})
		})
	}
}

func TestNetworkThatLosesAllLargePacketsMovesNoShard(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var broken atomic.Bool
		for range 3 {
			c.Add().Tune = func(e *env.Env) { e.Net = narrowNet{e.Net, &broken} }
		}
		c.Found(3)
		time.Sleep(10 * time.Second)
		before := hostsOf(c)
		broken.Store(true)
		defer broken.Store(false)
		for range 30 {
			if time.Sleep(2 * time.Second); hostsOf(c) != before {
				t.Fatal("a shard moved")
			}
		}
	})
}

// Every shard works, but the hosts of a sender and its receiver cannot call each other, or only slowly.

// chargeFees has that many shipments each mail a charge to an account of its own.
func chargeFees(t *testing.T, c *memcluster.Cluster, via *memcluster.Node, fees int) {
	t.Helper()
	for i := range fees {
		r, _ := http.NewRequest("POST", fmt.Sprint(via.URL, "/v1/actors/shipment/box-", i, "/customs_fee"),
			strings.NewReader(fmt.Sprintf(`{"account": "acme-%d", "cents": 900}`, i)))
		r.Header.Set("Idempotency-Key", "fee")
		response, err := c.HTTP.Do(r)
		c.Must(err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("the story failed: %s", response.Status)
		}
	}
}

func wantCharges(t *testing.T, c *memcluster.Cluster, via *memcluster.Node, fees int) {
	t.Helper()
	missing := 0
	for i := range fees {
		var account struct{ Position int }
		_, body := via.Get(fmt.Sprint("/v1/actors/account/acme-", i))
		if c.Must(json.Unmarshal([]byte(body), &account)); account.Position == 0 {
			missing++
		}
	}
	if missing > 0 {
		t.Errorf("%d of %d charges have not arrived", missing, fees)
	}
}

// Which of the nodes keep their quorums depends on the order of their identities, so each is tried.
func TestBugNodeThatCannotCallOutKeepsItsMail(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				var blocked atomic.Bool
				for range 3 {
					c.Add()
				}
				walled, sound := c.Nodes[i], c.Nodes[(i+1)%3]
				walled.Tune = func(e *env.Env) { e.Net = firewalled{e.Net, func(string) bool { return blocked.Load() }} }
				c.Found(3)
				time.Sleep(10 * time.Second)
				before := hostsOf(c)
				blocked.Store(true)
				c.Net.Reset(walled.IP)

				time.Sleep(5 * time.Second)
				chargeFees(t, c, sound, 50)
				time.Sleep(10 * time.Second)
				wantCharges(t, c, sound, 50)

				blocked.Store(false)
				if time.Sleep(30 * time.Second); hostsOf(c) != before {
					t.Error("the shards have not gone back")
				}
			})
		})
	}
}

func TestBugGoBetweenIsFoundByChance(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var east, west []string
		for range 12 {
			a, b := c.Add(), c.Add()
			a.Config.Zone, b.Config.Zone = "east", "west"
			east, west = append(east, a.IP), append(west, b.IP)
		}
		bridge := c.Add()
		bridge.Config.Zone = "north"
		c.Found(25, `"shards": 50`)
		c.Net.Cut(east, west)
		defer c.Net.Heal()
		time.Sleep(5 * time.Second)

		chargeFees(t, c, bridge, 100)
		time.Sleep(15 * time.Second)
		wantCharges(t, c, bridge, 100)
	})
}

// narrowLink writes 100 kB a second on the connections that it dials to one host, while it is on.
type narrowLink struct {
	env.Network
	to string
	on *atomic.Bool
}

func (n narrowLink) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err == nil && strings.HasPrefix(addr, n.to+":") {
		c = trickling{c, n.on}
	}
	return c, err
}

type trickling struct {
	net.Conn
	on *atomic.Bool
}

func (c trickling) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := min(len(b)-written, 10_000)
		if c.on.Load() {
			time.Sleep(time.Duration(n) * 10 * time.Microsecond)
		}
		n, err = c.Conn.Write(b[written : written+n])
		written += n
	}
	return written, err
}

// n1 forwards twice as much to n2 as their link can carry.
func TestBugSlowLinkIsNotGoneRound(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var narrow atomic.Bool
		near, far := c.Add(), c.Add()
		near.Tune = func(e *env.Env) { e.Net = narrowLink{e.Net, far.IP, &narrow} }
		c.Found(3)
		key := "k"
		for hostOf(c, near, key) != far.Config.Name {
			key += "k"
		}
		narrow.Store(true)
		defer narrow.Store(false)

		const sends = 150
		statuses := make([]chan int, sends)
		body := fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", 40_000))
		for i := range statuses {
			statuses[i] = make(chan int, 1)
			go func() {
				r, _ := http.NewRequest("POST", near.URL+"/v1/actors/shipment/"+key+"/payment", strings.NewReader(body))
				r.Header.Set("Idempotency-Key", fmt.Sprint(i))
				response, err := c.HTTP.Do(r)
				if err != nil {
					statuses[i] <- 0
					return
				}
				response.Body.Close()
				statuses[i] <- response.StatusCode
			}()
			time.Sleep(200 * time.Millisecond)
		}
		failed := 0
		for i, status := range statuses {
			if <-status != http.StatusOK && i >= sends/2 {
				failed++
			}
		}
		if failed > 0 {
			t.Errorf("%d sends failed that were made 15 s or more after the link became slow", failed)
		}
	})
}

// A load balancer goes by /readyz, so the node must either forward a send or say that it is not ready.
func TestBugNodeThatCannotCallOutForwardsNothing(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var blocked atomic.Bool
		walled := c.Add()
		walled.Tune = func(e *env.Env) { e.Net = firewalled{e.Net, func(string) bool { return blocked.Load() }} }
		c.Found(3)
		time.Sleep(10 * time.Second)
		blocked.Store(true)
		c.Net.Reset(walled.IP)
		time.Sleep(30 * time.Second)

		missedGrowthPay(t, c, c.Nodes[1], "elsewhere")
		ready, _ := walled.Get("/readyz")
		if status, body := missedGrowthAsk(c, walled, "POST", "/v1/actors/shipment/1/payment", "here"); ready == http.StatusOK && status != http.StatusOK {
			t.Errorf("the node is ready, and answers a send with %d %s", status, body)
		}
	})
}

// wallTwo founds five nodes, and then drops the connections that the first two open to some of the others.
func wallTwo(c *memcluster.Cluster, blocks func(to string) bool, settings ...string) {
	var blocked atomic.Bool
	for range 2 {
		c.Add().Tune = func(e *env.Env) {
			e.Net = firewalled{e.Net, func(addr string) bool { return blocked.Load() && blocks(addr) }}
		}
	}
	c.Found(5, settings...)
	blocked.Store(true)
	c.Net.Reset(c.Nodes[0].IP)
	c.Net.Reset(c.Nodes[1].IP)
}

// Whether a shard's third replica heard the two was up to their identities. So one such is killed too.
func TestBugTwoNodesThatCannotCallOutStopShards(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		wallTwo(c, func(string) bool { return true }, `"shards": 20`)
		time.Sleep(10 * time.Second)
		chargeFees(t, c, c.Nodes[2], 100)
		c.Nodes[4].Kill()
		time.Sleep(10 * time.Second)
		wantCharges(t, c, c.Nodes[2], 100)
	})
}

func TestBugZoneThatCannotCallOutKeepsItsMail(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		wallTwo(c, func(addr string) bool {
			return !slices.ContainsFunc(c.Nodes[:2], func(n *memcluster.Node) bool { return strings.HasPrefix(addr, n.IP+":") })
		}, `"shards": 10`, `"replicas": 5`)
		time.Sleep(5 * time.Second)
		chargeFees(t, c, c.Nodes[3], 50)
		time.Sleep(10 * time.Second)
		wantCharges(t, c, c.Nodes[3], 50)
	})
}
