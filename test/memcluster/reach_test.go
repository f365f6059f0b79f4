package memcluster_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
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
