package client

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission/window"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Routes are fetched only while there is traffic. Nothing tells us when a shard
// has merely moved, since its old host forwards, so even good routes grow old.
const (
	routesLife        = 5 * time.Second
	doubtedRoutesLife = 250 * time.Millisecond
	// lifePerRoute keeps a large table, which is dear to make and to read, for longer.
	lifePerRoute = 250 * time.Microsecond
)

// manyLost is more senders than a far node's handshakes can serve in turn within a few seconds.
const manyLost = 32

// routing is the Client's copy of who hosts what.
type routing struct {
	shards   []*shard // by start; until the first fetch, one stands for all
	nodes    []*node
	named    map[string]*node
	byID     map[ident.Shard]*shard
	hostless *sender // for the shards whose host is not known

	fetching bool
	fetched  time.Time // when the last attempt ended
	doubted  bool
}

func newRouting() routing {
	hostless := newSender()
	return routing{shards: []*shard{{sender: hostless}}, hostless: hostless}
}

func (r *routing) find(slice ident.Slice) *shard {
	return r.shards[max(sort.Search(len(r.shards), func(i int) bool { return r.shards[i].start > slice })-1, 0)]
}

// mostlyLost reports whether most nodes fail their probes, and so many that their senders would time out in one queue.
func (r *routing) mostlyLost() bool {
	lost := 0
	for _, n := range r.nodes {
		if n.failures > 0 {
			lost++
		}
	}
	return lost >= manyLost && 2*lost > len(r.nodes)
}

func (r *routing) doubt() { r.doubted = true }

// route looks a slice up, and has the routes fetched anew if they are due.
func (c *Client) route(slice ident.Slice) *shard {
	c.refreshRoutes()
	return c.routing.find(slice)
}

func (c *Client) refreshRoutes() {
	r := &c.routing
	life := routesLife
	if r.doubted {
		life = max(doubtedRoutesLife, time.Duration(len(r.shards))*lifePerRoute)
	}
	if !c.closed && !r.fetching && time.Since(r.fetched) >= life {
		r.fetching, r.doubted = true, false
		from := c.anyNode()
		c.workers.Go(func() { c.fetchRoutes(from) })
	}
}

func (c *Client) fetchRoutes(from *node) {
	var table api.ChainedRoutes
	_, err := c.requester.getJSON(c.ctx, from, "/v1/cluster/routes", nil, &table, 0)
	if err == nil && c.requester.identity.id() == "" { // a proxy may have dropped the header
		var standing api.Standing
		if standing, _, err = c.requester.standing(from); err == nil && !c.requester.identity.heard(standing.ID) {
			err = fmt.Errorf("%s is in another cluster", from.url)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.routing.fetching, c.routing.fetched = false, time.Now()
	if err != nil {
		c.blame(from, err)
		return
	}
	c.requester.frames.Store(table.Frames == api.FrameType)
	c.requester.chained.Store(table.Chains)
	if len(table.Shards) > 0 {
		c.adopt(table.Routes)
	}
}

// adopt replaces the routes, and forgets the nodes that have left.
func (c *Client) adopt(table api.Routes) {
	named := make(map[string]*node, len(table.URLs))
	nodes := make([]*node, 0, len(table.URLs))
	for _, name := range slices.Sorted(maps.Keys(table.URLs)) {
		if url, err := c.requester.credentials.Load().BaseURL(table.URLs[name]); err == nil {
			named[name] = c.node(url)
			nodes = append(nodes, named[name])
		}
	}
	clear(c.nodes)
	changed := !slices.Equal(nodes, c.routing.nodes)
	for _, n := range slices.Concat(nodes, c.seeds) {
		if c.nodes[n.url] = n; changed {
			clear(n.handshakes) // which would keep the senders of those that have left
		}
	}

	old := c.routing.shards
	shards := make([]*shard, len(table.Shards))
	c.routing.byID = make(map[ident.Shard]*shard, len(shards))
	for i, route := range table.Shards {
		sh := c.routing.find(route.Start)
		if sh.start != route.Start || sh.end != route.End {
			sh = &shard{start: route.Start, end: route.End, sender: c.routing.hostless}
		}
		c.place(sh, route, named)
		shards[i], c.routing.byID[route.Shard] = sh, sh
	}
	c.backlog.room.divide(len(nodes))
	c.routing.shards, c.routing.nodes, c.routing.named = shards, nodes, named
	for _, sh := range old {
		if c.routing.find(sh.start) != sh {
			c.dissolve(sh)
		}
	}
	c.dispatch()
}

// place brings a shard up to date. What waits for it follows it to a new host.
func (c *Client) place(sh *shard, route api.Route, named map[string]*node) {
	if host := c.hostBy(sh, named[route.Host]); host != sh.host {
		sh.host, sh.hostFailed, sh.detour = host, false, detour{}
	} else if time.Now().After(sh.detour.until) {
		sh.detour = detour{}
	}
	if sh.nodes = sh.nodes[:0]; sh.host != nil {
		sh.nodes = append(sh.nodes, sh.host)
		if sh.stranded && !route.Stranded {
			sh.host.nextProbe, sh.host.failures = time.Time{}, 0
		}
	}
	for _, name := range route.Replicas {
		if n := named[name]; n != nil && n != sh.host {
			sh.nodes = append(sh.nodes, n)
		}
	}
	sh.stranded = route.Stranded
	c.assign(sh)
}

// assign gives a shard to the sender that it should have, with all that waits for it.
func (c *Client) assign(sh *shard) {
	to := c.routing.hostless
	if n := cmp.Or(sh.detour.by, sh.host); n != nil {
		to = n.sender
	}
	if to != sh.sender && !sh.breaker.open && len(sh.lines) > 0 {
		if sh.sender.waited > window.Target/2 && to.requests == 0 { // it may be the same queue, by another way
			to.window.Restart(restartWindow)
		}
		sh.sender.suspend(sh)
		to.resume(sh)
		c.stir(to)
	}
	sh.sender = to
}

// dissolve hands what waits for a shard to those that have replaced it.
func (c *Client) dissolve(sh *shard) {
	sh.sender.suspend(sh)
	sh.resumeReads(len(sh.reads), true)
	for len(sh.lines) > 0 {
		l := pop(&sh.lines)
		l.queued, l.failures = false, 0
		c.queue(l)
	}
}
