package router_test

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

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The gateways' gossip never gives the host up, so only a time-out can tell them that it is gone.
func TestATimeOutAloneEndsARoute(t *testing.T) {
	t.Run("read", func(t *testing.T) { readPastADeadHost(t, "/v1/actors/shipment/box") })
	// A late read also has its host watched, and found silent. A peek is a long poll, which does not.
	t.Run("peek", func(t *testing.T) { readPastADeadHost(t, "/v1/actors/shipment/box/watch?peek=true") })
}

func readPastADeadHost(t *testing.T, path string) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		lying := make([]atomic.Bool, 7)
		for i := range lying {
			var last []membership.Member
			c.Add().Config.Lie = func(truth []membership.Member) []membership.Member {
				if !lying[i].Load() {
					last = slices.Clone(truth)
				}
				return slices.Clone(last)
			}
		}
		c.Found(len(lying), `"shards": 8`)
		var p struct {
			Host     string
			Replicas []string
		}
		_, body := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
		c.Must(json.Unmarshal([]byte(body), &p))
		read := func(gateway *memcluster.Node) int {
			request, _ := http.NewRequest(http.MethodGet, gateway.URL+path, nil)
			request.Header.Set("Keelhaul-Timeout-Ms", "100")
			response, err := c.HTTP.Do(request)
			c.Must(err)
			response.Body.Close()
			return response.StatusCode
		}
		var gateways []*memcluster.Node
		for i, n := range c.Nodes {
			if !slices.Contains(p.Replicas, n.Config.Name) {
				gateways = append(gateways, n)
				read(n)
				lying[i].Store(true)
			}
		}
		time.Sleep(time.Second)
		c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == p.Host })].PowerOff()
		for i := range 3 {
			time.Sleep(20 * time.Second)
			for _, n := range gateways {
				if status := read(n); i > 0 && status != http.StatusOK {
					t.Errorf("read %d at %s got %d", i+1, n.Config.Name, status)
				}
			}
		}
	})
}

// A gateway gives up a host that is paused or without power, however seldom it is asked, and although
// its callers allow less time than a dial takes to fail.

// roundRobin is an HTTP load balancer, and the only address that its client can reach.
type roundRobin struct {
	http.RoundTripper
	healthy atomic.Pointer[[]*memcluster.Node]
	sends   atomic.Int64
	others  atomic.Int64
}

func (b *roundRobin) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "balancer" {
		return nil, fmt.Errorf("no route to %s", r.URL.Host)
	}
	nodes, turn := *b.healthy.Load(), &b.others
	if r.Method == http.MethodPost {
		turn = &b.sends
	}
	r = r.Clone(r.Context())
	r.URL.Host = nodes[int(turn.Add(1))%len(nodes)].IP + ":80"
	return b.RoundTripper.RoundTrip(r)
}

func TestBugDeadHostIsNeverForgotten(t *testing.T) {
	type fault func(*memcluster.Cluster, *memcluster.Node)
	faults := map[string]fault{
		"paused":      func(c *memcluster.Cluster, n *memcluster.Node) { c.Net.Freeze(n.IP) },
		"powered off": func(_ *memcluster.Cluster, n *memcluster.Node) { n.PowerOff() },
	}
	types := []actor.Definition{freight.Shipments, freight.Accounts}

	placement := func(c *memcluster.Cluster) (host *memcluster.Node, replicas []string) {
		var p struct {
			Host     string
			Replicas []string
		}
		_, body := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
		c.Must(json.Unmarshal([]byte(body), &p))
		return c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == p.Host })], p.Replicas
	}
	send := func(c *memcluster.Cluster, n *memcluster.Node, id, timeoutMs string) int {
		request, _ := http.NewRequest(http.MethodPost, n.URL+"/v1/actors/shipment/box/payment", strings.NewReader(`{"cents":1}`))
		request.Header = http.Header{"Idempotency-Key": {id}, "Keelhaul-Timeout-Ms": {timeoutMs}}
		response, err := c.HTTP.Do(request)
		c.Must(err)
		response.Body.Close()
		return response.StatusCode
	}

	for name, fail := range faults {
		t.Run("Go client behind a load balancer/"+name, func(t *testing.T) {
			memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(20, `"shards": 8`)
				defer func() {
					for _, n := range c.Nodes {
						c.Net.Thaw(n.IP)
					}
				}()
				for _, n := range c.Nodes { // every gateway has served the actor before
					if status := send(c, n, "before "+n.IP, "5000"); status != http.StatusOK {
						t.Fatalf("the rig is broken: %d", status)
					}
				}
				host, replicas := placement(c)
				// In a cluster of hundreds, a request seldom meets one of the actor's replicas.
				gateways := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *memcluster.Node) bool { return slices.Contains(replicas, n.Config.Name) })
				balancer := &roundRobin{RoundTripper: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
					return c.Net.Host("10.0.1.2").Dial(ctx, address)
				}}}
				balancer.healthy.Store(&gateways)
				behind, err := client.New(client.Config{URLs: []string{"http://balancer"}, Transport: balancer})
				c.Must(err)
				defer behind.Close()

				fail(c, host)
				began := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				_, err = behind.Send(ctx, client.Message{Type: "shipment", Key: "box", Name: "payment", ID: "after", Body: []byte(`{"cents":1}`)})
				if took := time.Since(began); err != nil || took > 15*time.Second {
					t.Errorf("the send took %v and %d attempts, and ended with %v; one with a time-out of 5 s now gets %d",
						took.Round(time.Millisecond), balancer.sends.Load(), err, send(c, gateways[0], "patient", "5000"))
				}
			})
		})

		t.Run("one gateway asked every 10 s/"+name, func(t *testing.T) {
			memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 8`)
				host, replicas := placement(c)
				defer c.Net.Thaw(host.IP)
				gateway := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return !slices.Contains(replicas, n.Config.Name) })]
				if status := send(c, gateway, "before", "1000"); status != http.StatusOK {
					t.Fatalf("the rig is broken: %d", status)
				}
				fail(c, host)
				time.Sleep(20 * time.Second) // the shard has had a new host for 18 of them
				var statuses []int
				for range 12 {
					statuses = append(statuses, send(c, gateway, "after", "1000")) // the Go client's time-out
					time.Sleep(10 * time.Second)
				}
				if !slices.Contains(statuses, http.StatusOK) {
					t.Errorf("from 20 s to 140 s after its host failed, the actor answered %v; a send with a time-out of 5 s now gets %d", statuses, send(c, gateway, "patient", "5000"))
				}
			})
		})
	}
}
