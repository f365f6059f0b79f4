package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The GET routes here are outside the budget: an operator needs them most when the
// node is overloaded, and a health check that failed then would have it restarted.

// maxInitBytes has room for a backup's record of schemas, as a JSON string.
const maxInitBytes = maxOrderBytes + 2*api.MaxSchemasBytes

// init serves POST /v1/cluster/init. It waits for nodes that may be minutes from
// starting, so it has no time-out unless the client sets one.
func (g *Gateway) init(x *exchange) error {
	var request api.Init
	if err := x.readOrderUpTo(maxInitBytes, &request, `{"nodes": N}, and perhaps "shards", "replicas" and "retention_ms"`); err != nil {
		return err
	}
	if request.Nodes < 1 {
		return invalid(`init needs "nodes": how many to wait for, 1 or more`)
	}
	ctx := x.r.Context()
	if x.r.Header.Get(api.HeaderTimeout) != "" {
		var cancel context.CancelFunc
		ctx, cancel = x.workContext()
		defer cancel()
	}
	if err := g.Cluster.Init(ctx, request); err != nil {
		return err
	}
	return g.status(x)
}

// vouch serves POST /v1/cluster/vouch.
func (g *Gateway) vouch(x *exchange) error {
	if err := g.Cluster.Vouch(); err != nil {
		return err
	}
	return g.status(x)
}

// status serves GET /v1/cluster.
func (g *Gateway) status(x *exchange) error {
	if x.r.URL.Query().Get("brief") == "true" {
		g.announce(x, true)
		return x.respond(g.Cluster.Standing())
	}
	status := g.Cluster.Status()
	if status.Nodes == nil {
		status.Nodes = []api.Node{}
	}
	return x.respond(status)
}

// shardRoutes serves GET /v1/cluster/routes.
func (g *Gateway) shardRoutes(x *exchange) error {
	routes, err := g.Cluster.Routes()
	if err != nil {
		return err
	}
	routes.Frames = api.FrameType
	return x.respond(api.ChainedRoutes{Routes: routes, Chains: g.Speaks == nil || g.Speaks(api.ChainsVersion)})
}

// health is the body of a passed check.
type health struct {
	Status      string `json:"status"`
	AwaitsVouch string `json:"awaits_vouch,omitempty"`
}

func healthz(x *exchange) error { return x.respond(health{Status: "ok"}) }

func (g *Gateway) readyz(x *exchange) error {
	probe := g.Cluster.Ready
	if x.r.URL.Query().Get("caught_up") == "true" {
		probe = g.Cluster.CaughtUp
	}
	if err := probe(); err != nil {
		return err
	}
	return x.respond(health{"ready", g.Cluster.Standing().AwaitsVouch})
}
