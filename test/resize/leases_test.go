package resize_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// For 4 s after a cut the smaller side still has its lease, and if it has most of the directory's
// replicas it still admits nodes. With two newcomers, 3 of 7 become 5 of 9. The other side is 4 of 7
// by the roster that it knows, so both sides hold the lease and commit for as long as the cut lasts.
func TestBugBothSidesHoldTheLease(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(7)
		view := func(n *memcluster.Node) (v api.Cluster) {
			_, body := n.Get("/v1/cluster")
			c.Must(json.Unmarshal([]byte(body), &v))
			return v
		}
		// The smaller side is three of the directory's five replicas.
		var small, large []*memcluster.Node
		for i, n := range view(c.Nodes[0]).Nodes {
			if n.Directory && len(small) < 3 {
				small = append(small, c.Nodes[i])
			} else {
				large = append(large, c.Nodes[i])
			}
		}
		newcomers := []*memcluster.Node{c.Add(), c.Add()}
		for _, a := range append(newcomers, small...) {
			for _, b := range large {
				c.Net.Cut([]string{a.IP}, []string{b.IP})
			}
		}
		time.Sleep(500 * time.Millisecond)
		for _, n := range newcomers {
			n.Config.Join = []string{small[0].Config.Listen}
			n.Start()
		}
		time.Sleep(time.Minute)

		commits := func(n *memcluster.Node) (acknowledged int) {
			for i := range 20 {
				request, err := http.NewRequest(http.MethodPost, fmt.Sprint(n.URL, "/v1/actors/shipment/", i, "/payment"), strings.NewReader(`{"cents": 1}`))
				c.Must(err)
				request.Header.Set("Idempotency-Key", fmt.Sprint(n.IP, "-", i))
				response, err := c.HTTP.Do(request)
				c.Must(err)
				if response.Body.Close(); response.StatusCode == http.StatusOK {
					acknowledged++
				}
			}
			return acknowledged
		}
		if a, b := commits(small[0]), commits(large[0]); a > 0 && b > 0 {
			t.Errorf("a minute into the cut both sides commit: %d of 20 sends on the side of 3+2, whose roster has %d, and %d on the side of 4, whose roster has %d",
				a, len(view(small[0]).Nodes), b, len(view(large[0]).Nodes))
		}
		c.Net.Heal()
	})
}

// That most nodes answer is not enough. Here gossip reaches all, and the table only three of seven.
// Had the roster grown by two, a cut at any later time would leave two majorities.
func TestRosterWaitsUntilMostNodesHaveIt(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		var blocked atomic.Pointer[[]string] // nodes that nobody can call, and that can call nobody
		blocked.Store(new([]string))
		for range 7 {
			n := c.Add()
			n.Tune = func(e *env.Env) {
				e.Net = walled{e.Net, func(addr string) bool {
					ip, port, _ := strings.Cut(addr, ":")
					return port == "7001" && (slices.Contains(*blocked.Load(), ip) || slices.Contains(*blocked.Load(), n.IP))
				}}
			}
		}
		c.Found(7)
		seated := func(n *memcluster.Node) (nodes []api.Node) {
			var v api.Cluster
			_, body := n.Get("/v1/cluster")
			c.Must(json.Unmarshal([]byte(body), &v))
			return slices.DeleteFunc(v.Nodes, func(n api.Node) bool { return n.State == api.NodeJoining })
		}
		var small []*memcluster.Node
		var large []string
		for i, n := range seated(c.Nodes[0]) {
			if n.Directory && len(small) < 3 {
				small = append(small, c.Nodes[i])
			} else {
				large = append(large, c.Nodes[i].IP)
			}
		}
		blocked.Store(&large)
		for _, ip := range large {
			c.Net.Reset(ip)
		}
		for range 2 {
			n := c.Add()
			n.Config.Join = []string{small[0].Config.Listen}
			n.Start()
		}
		if time.Sleep(time.Minute); len(seated(small[0])) != 8 {
			t.Fatalf("the roster has %d nodes, while four go by the one of 7; want 8", len(seated(small[0])))
		}
		blocked.Store(new([]string))
		if time.Sleep(30 * time.Second); len(seated(small[0])) != 9 {
			t.Errorf("after the heal the roster has %d nodes, want 9", len(seated(small[0])))
		}
	})
}

type walled struct {
	env.Network
	blocks func(addr string) bool
}

func (w walled) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if w.blocks(addr) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return w.Network.Dial(ctx, addr)
}

// A node whose reads of its tables hang while its log still syncs, as on a network volume that has
// lost some of its blocks' servers, gives up its shards like one whose writes hang.
func TestBugHungReadsKeepTheShards(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		via, ill := c.Nodes[0], c.Nodes[2]
		pay := func(path, id string) int {
			request, err := http.NewRequest(http.MethodPost, via.URL+path+"/payment", strings.NewReader(`{"cents": 1}`))
			c.Must(err)
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			response.Body.Close()
			return response.StatusCode
		}
		var hosted string
		for i := range 2000 {
			path := fmt.Sprint("/v1/actors/shipment/", i)
			if pay(path, "first"); i >= 1000 && hosted == "" {
				var place api.Placement
				_, body := via.Get(path + "/placement")
				if c.Must(json.Unmarshal([]byte(body), &place)); place.Host == ill.Config.Name {
					hosted = path
				}
			}
		}

		// A restart puts the rows in tables, and empties the caches.
		var hung atomic.Bool
		defer hung.Store(false)
		ill.Tune = func(e *env.Env) {
			e.FS = errorfs.Wrap(e.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				for hung.Load() && op.Kind == errorfs.OpFileReadAt {
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			}))
		}
		c.Must(ill.Stop())
		ill.Start()
		time.Sleep(8 * time.Second)

		hung.Store(true)
		began := time.Now()
		for status := 0; status != http.StatusOK; time.Sleep(time.Second) {
			if status = pay(hosted, "second"); status != http.StatusOK && time.Since(began) > 2*time.Minute {
				ready, _ := ill.Get("/readyz")
				t.Fatalf("after two minutes a send still gets %d, and the node whose reads hang answers /readyz with %d", status, ready)
			}
		}
		t.Logf("served after %v", time.Since(began))
	})
}
