// Package gateway serves the HTTP API. It is where outside bytes become checked
// values, and it knows nothing of where an actor lives: that is behind [Actors].
//
// It makes five promises of its own, whatever the cluster is doing:
//
//   - It does only what the request's token may do (see audience).
//   - What it hands on is valid: a known type, a message open to clients, a good
//     key and id, and a body in one normal form (see normalize).
//   - It answers within the request's time-out, with 503 if need be (see timing).
//   - Its memory is bounded, and what does not fit gets 429 (see footprint).
//   - It takes no more work than the node can do in time (see admit).
package gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/feed"
)

// Actors reaches any actor in the cluster. Its errors are [*api.Error].
type Actors interface {
	// Send takes one request's messages, and passes over those that are nil. It never blocks. It calls
	// done exactly once for each, perhaps before it returns and perhaps a little after the deadline.
	Send(sends []*api.Send, deadline time.Time, done func(i int, r api.Result))
	// Read does likewise.
	Read(a ident.Actor, who api.Caller, writers *api.Writers, deadline time.Time, done func(api.ReadResult))
	History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (api.History, error)
}

// Cluster is this node's view of the cluster. Its errors are [*api.Error].
type Cluster interface {
	Init(context.Context, api.Init) error
	Status() api.Cluster
	Standing() api.Standing
	Placement(ident.Actor) (api.Placement, error)
	Routes() (api.Routes, error)
	// Ready returns nil if the node takes sends, and otherwise why not.
	Ready() *api.Error
	// CaughtUp returns nil if the node is ready or stands by, and its replicas have caught up after its start.
	CaughtUp() *api.Error
	// Vouch ends the node's wait to learn whether its disk is an old copy.
	Vouch() error
}

// Config is what a gateway needs.
type Config struct {
	Env      env.Env
	Types    app.Registry
	Actors   Actors
	Receipts Receipts // if nil, there has been no other release
	Cluster  Cluster
	Operator Operator
	Schemas  Schemas
	Disks    Disks
	Parking  Parking
	Feeds    feed.Shards
	Indexes  Indexes
	Stored   Stored
	Calls    Calls
	// Speaks reports whether every node knows a cluster version. If nil, all do.
	Speaks func(version uint32) bool
	// Hosting returns an [api.HeaderHosting] with all the node's shards, or with its latest takeovers. It may be nil.
	Hosting func(all bool) string
	// Histories returns the cluster's history, or 0, and those that forced recoveries have given up for it. It may be nil.
	Histories func() (ident.History, []ident.History)
	// Recoveries counts the forced recoveries and restores of an actor's shard. If nil, there are none.
	Recoveries func(ident.Actor) uint32
	// TokenFloor is where tokens began after the latest of those. It may be nil.
	TokenFloor func() ident.Token
	Browser    Browser
	Monitor    Monitor
	Backups    Backups
	Archive    Archive
	// Retention is the cluster's, or zero until the node knows it. If nil, no id expires.
	Retention func() time.Duration
	// Keys is nil if the node is insecure, and then anyone may do anything.
	Keys Keys
	// Hosts are the names by which a browser may call a node without keys.
	Hosts []string
	// Origins are where a proxy may serve its console, each with scheme and port. Another port is another site.
	Origins []string
	// Memory is for requests in flight and their answers; 256 MiB if nil.
	Memory *admission.Budget
	// Watchers is how many there may be, each with its connection; 1,024 if zero.
	Watchers int
	// Queue is the node's admission queue, and Self its identity.
	Queue *admission.Queue
	Self  ident.Node
}

// Gateway is the API's handler.
type Gateway struct {
	Config
	shares
	id       atomic.Pointer[[]string] // see clusterID
	reports  *admission.Budget
	watchers watchers
	demand   demand
	metrics  *metrics
	routes   routes
	webhooks webhooks
}

// New returns a gateway. Give it, or its [Front], to the server directly: an
// [http.ServeMux] between them would redirect the paths of keys such as "..".
func New(c Config) *Gateway {
	c.Memory, c.Watchers = cmp.Or(c.Memory, admission.NewBudget(defaultBudget)), cmp.Or(c.Watchers, 1024)
	g := &Gateway{Config: c, reports: admission.NewBudget(c.Memory.Limit() / reportsPart)}
	g.budget = c.Memory
	g.metrics = newMetrics(c.Env.Metrics, c.Memory, g.reports)
	g.routes, g.webhooks = g.newRoutes(), webhooksOf(c.Types)
	return g
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) { g.serve(w, r, time.Now()) }

func (g *Gateway) serve(w http.ResponseWriter, r *http.Request, start time.Time) {
	x := &exchange{w: w, r: r, start: start, demand: &g.demand}
	defer x.memory.release()

	route, err := g.receive(x)
	if err == nil {
		err = g.checkCluster(x)
	}
	if err == nil {
		g.openFootprint(x)
		err = g.serveWithRoom(x, route)
	}
	if err != nil {
		x.fail(err)
	}
	if x.shed > 0 || x.status == http.StatusTooManyRequests {
		g.accounts.Of(x.caller.Token).refused.Note()
	}
	if !x.streaming { // how long a stream lasted is no latency
		route.observe(x.status, time.Since(x.start))
	}
	if b := x.turnedAway; b != nil {
		defer func() { g.metrics.countBatch(b.outcome, b.sends()) }() // also if the rest never comes
	}
	x.discardBody()
}

// receive finds a request's route, starts its clock, and says if it may not go on.
func (g *Gateway) receive(x *exchange) (*route, error) {
	x.markAnswer()
	route := g.routes.find(x)
	err := x.begin()
	if denied := g.authorize(x, route.audience); denied != nil {
		return route, denied
	} else if x.grant != nil {
		x.caller.Token = x.grant.Name
	}
	if err == nil {
		err = checkPath(x.r)
	}
	if err == nil && x.r.URL.RawQuery != "" && route.audience != senders { // no send reads its query, and a webhook's may be anything
		err = checkQuery(x.r, route.parameters)
	}
	return route, err
}

// checkQuery comes before every [url.URL.Query], which would take a parameter that it cannot parse for one that is left out.
func checkQuery(r *http.Request, allowed []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return invalid("bad query: %.100v", err)
	} else if allowed == nil {
		return nil
	}
	for name, values := range query {
		if !slices.Contains(allowed, name) || len(values) > 1 {
			return invalid("the parameter %.40q is unknown or repeated; this route takes %q, each once", name, allowed)
		}
	}
	return nil
}
