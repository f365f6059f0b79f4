// Package standin plays a cluster, for tests of the programs that talk to one.
//
// Its nodes are real gateways on an in-memory network. Behind them all is one
// table of actors that keeps the contract in the simplest way: ids, order, sends
// and timers, but no replicas. A test scripts the failures through [Script], and
// can have it give answers that no real cluster should.
package standin

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// The cluster's size. Shard s+1 is hosted by node s%Nodes, and all nodes have all shards.
const (
	Nodes  = 3
	Shards = 8
)

// Script says how the cluster misbehaves. Any part may be nil. The functions run
// one at a time.
type Script struct {
	// Request may answer a request itself, and then returns true.
	Request func(node int, w http.ResponseWriter, r *http.Request) bool
	// Before may fail a send before it is looked at, or return [Hang].
	Before func(node int, s *api.Send) *api.Error
	// After may change a send's answer, once it has had its effect.
	After func(s *api.Send, r *api.Result)
	// Turn may change what a handler did, before it is saved.
	Turn func(message string, out *app.Output)
	// Read may change the answer to a read.
	Read func(s *api.State)
	// Advertise replaces the URL that the routes give for a node.
	Advertise func(node int) string
	// Hosting gives the shards that a node says it hosts. The first has the id 1.
	Hosting func(node int) []api.Hosted
	// Stranded says which shards the routes call so, counted from 0.
	Stranded func(shard int) bool
}

// Hang makes a send wait until its deadline, and then fail with 503.
var Hang = api.Errorf(api.CodeUnavailable, "the shard has no host")

// Cluster is the stand-in. Make and use it inside a synctest bubble.
type Cluster struct {
	Net  *memnet.Net
	URLs []string

	types  app.Registry
	mu     sync.Mutex
	script Script
	actors map[ident.Actor]*record
}

// IP is the address of a node on [Cluster.Net].
func IP(node int) string { return fmt.Sprintf("10.0.0.%d", node+1) }

// Start starts a cluster that lasts until the test ends.
func Start(t *testing.T, types ...actor.Definition) *Cluster {
	t.Helper()
	registry, err := actor.Registry(types...)
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Net: memnet.New(1), types: registry, actors: map[ident.Actor]*record{}}
	for i := range Nodes {
		c.URLs = append(c.URLs, "http://"+IP(i)+":7700")
	}
	for i := range Nodes {
		listener, err := c.Net.Host(IP(i)).Listen(IP(i) + ":7700")
		if err != nil {
			t.Fatal(err)
		}
		n := &node{c, i}
		next := gateway.New(gateway.Config{Env: env.System(slog.New(slog.DiscardHandler)), Types: registry, Actors: n, Cluster: n, Hosting: n.hosting})
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c.mu.Lock()
			answered := c.script.Request != nil && c.script.Request(i, w, r)
			c.mu.Unlock()
			if !answered {
				next.ServeHTTP(w, r)
			}
		})}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
	}
	t.Cleanup(c.outlastRequests)
	return c
}

// Play replaces the script.
func (c *Cluster) Play(script Script) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.script = script
}

// Dial connects from a machine outside the cluster.
func (c *Cluster) Dial(ctx context.Context, address string) (net.Conn, error) {
	return c.Net.Host("10.0.1.1").Dial(ctx, address)
}

// ShardOf returns an actor's shard, counted from 0.
func ShardOf(a ident.Actor) int { return int(a.Slice()) / (ident.Slices / Shards) }

// HostOf returns the node that the routes name as an actor's host.
func HostOf(a ident.Actor) int { return ShardOf(a) % Nodes }

// node is what one gateway sees.
type node struct {
	*Cluster
	index int
}

func (n *node) Vouch() error { return api.Errorf(api.CodeConflict, "no disk is in doubt") }

func name(node int) string { return fmt.Sprintf("n%d", node%Nodes+1) }

func placement(shard int) api.Placement {
	return api.Placement{Shard: ident.Shard(shard + 1), Host: name(shard), Replicas: []string{name(shard), name(shard + 1), name(shard + 2)}}
}

func (n *node) Ready() *api.Error { return nil }

func (n *node) CaughtUp() *api.Error { return nil }

func (n *node) Init(context.Context, api.Init) error {
	return api.Errorf(api.CodeAlreadyInitialized, "the cluster is founded already")
}

func (n *node) Placement(a ident.Actor) (api.Placement, error) { return placement(ShardOf(a)), nil }

func (n *node) Standing() api.Standing {
	return api.Standing{ID: "standin", Node: name(n.index), InMajority: true}
}

func (n *node) Status() api.Cluster {
	status := api.Cluster{Standing: api.Standing{ID: "standin", Node: name(n.index), InMajority: true}, Initialized: true, Shards: api.ShardCounts{Total: Shards}}
	for i, url := range n.URLs {
		status.Nodes = append(status.Nodes, api.Node{Name: name(i), State: "alive", URL: url})
	}
	return status
}

func (n *node) Routes() (api.Routes, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	routes := api.Routes{URLs: map[string]string{}}
	for i, url := range n.URLs {
		if n.script.Advertise != nil {
			url = n.script.Advertise(i)
		}
		routes.URLs[name(i)] = url
	}
	const width = ident.Slices / Shards
	for s := range Shards {
		routes.Shards = append(routes.Shards, api.Route{
			Placement: placement(s), Start: ident.Slice(s * width), End: ident.Slice((s + 1) * width),
			Stranded: n.script.Stranded != nil && n.script.Stranded(s),
		})
	}
	return routes, nil
}

func (n *node) hosting(bool) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.script.Hosting == nil {
		return ""
	}
	return api.Hosting{Node: name(n.index), Shards: n.script.Hosting(n.index)}.String()
}
