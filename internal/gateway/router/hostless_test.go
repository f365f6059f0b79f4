package router_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A parting is five nodes, three of which can be kept from each other while gossip sees nothing wrong.
// The shards that those three share then elect no host.
type parting struct {
	*memcluster.Cluster
	lying, walled atomic.Bool
}

func withParting(t *testing.T, shards int, story func(*testing.T, *parting)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		p := &parting{Cluster: c}
		for range 5 {
			var last []membership.Member
			n := c.Add()
			n.Config.Lie = func(truth []membership.Member) []membership.Member {
				if !p.lying.Load() {
					last = slices.Clone(truth)
				}
				return slices.Clone(last)
			}
			n.Tune = func(e *env.Env) { e.Net = wall{e.Net, &p.walled} }
		}
		c.Found(5, fmt.Sprint(`"shards": `, shards))
		defer p.heal()
		story(t, p)
	})
}

// part cuts the links among three nodes. They would go round that, so no node can open a connection
// any more, nor a tunnel. Those that the gateways need are opened first.
func (p *parting) part(gateways, apart []*memcluster.Node) {
	for _, g := range gateways {
		for i := range 100 {
			g.Get(fmt.Sprint("/v1/actors/account/first", i))
		}
	}
	p.walled.Store(true)
	p.lying.Store(true)
	for i, n := range apart {
		p.Net.Cut([]string{n.IP}, []string{apart[(i+1)%3].IP})
	}
}

func (p *parting) heal() {
	p.walled.Store(false)
	p.Net.Heal()
}

// wall refuses new connections between nodes while it is up.
type wall struct {
	env.Network
	up *atomic.Bool
}

func (w wall) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if w.up.Load() && strings.HasSuffix(addr, ":7001") {
		return nil, context.DeadlineExceeded
	}
	return w.Network.Dial(ctx, addr)
}
