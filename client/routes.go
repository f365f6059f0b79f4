package client

import (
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

// routing is the Client's copy of who hosts what, and of which nodes can be reached. It sends no message.
type routing struct {
	*core
	shards   []*shard // by start; until the first fetch, one stands for all
	byID     map[ident.Shard]*shard
	nodes    []*node
	named    map[string]*node
	seeds    []*node
	known    map[string]*node // all of those, by URL
	hostless *sender          // for the shards whose host is not known

	fetching bool
	fetched  time.Time // when the last attempt ended
	doubted  bool
	lookout  lookout

	changes changes
	changed func() // is called when a fetch or a probe may have added to those
}

// changes are what the routing has done that concerns the messages which wait. See [dispatcher.followRoutes].
type changes struct {
	stirred   []*sender // have been given a shard's lines
	regained  []*shard  // have a new host, and so their breakers have closed
	dissolved []*shard  // have been replaced by others
}

func newRouting(c *core, changed func()) *routing {
	hostless := newSender()
	return &routing{core: c, shards: []*shard{{sender: hostless}}, known: map[string]*node{}, hostless: hostless, changed: changed}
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
func (r *routing) route(slice ident.Slice) *shard {
	r.refreshRoutes()
	return r.find(slice)
}

func (r *routing) refreshRoutes() {
	life := routesLife
	if r.doubted {
		life = max(doubtedRoutesLife, time.Duration(len(r.shards))*lifePerRoute)
	}
	if !r.closed && !r.fetching && time.Since(r.fetched) >= life {
		r.fetching, r.doubted = true, false
		from := r.anyNode()
		r.workers.Go(func() { r.fetchRoutes(from) })
	}
}

func (r *routing) fetchRoutes(from *node) {
	var table api.ChainedRoutes
	_, err := r.requester.getJSON(r.ctx, from, "/v1/cluster/routes", nil, &table, 0)
	if err == nil && r.requester.identity.id() == "" { // a proxy may have dropped the header
		var standing api.Standing
		if standing, _, err = r.requester.standing(from); err == nil && !r.requester.identity.heard(standing.ID) {
			err = fmt.Errorf("%s is in another cluster", from.url)
		}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.fetching, r.fetched = false, time.Now()
	if err != nil {
		r.blame(from, err)
		return
	}
	r.requester.frames.Store(table.Frames == api.FrameType)
	r.requester.chained.Store(table.Chains)
	if len(table.Shards) > 0 {
		r.adopt(table.Routes)
	}
}

// adopt replaces the routes, and forgets the nodes that have left.
func (r *routing) adopt(table api.Routes) {
	named := make(map[string]*node, len(table.URLs))
	nodes := make([]*node, 0, len(table.URLs))
	for _, name := range slices.Sorted(maps.Keys(table.URLs)) {
		if url, err := r.requester.credentials.Load().BaseURL(table.URLs[name]); err == nil {
			named[name] = r.node(url)
			nodes = append(nodes, named[name])
		}
	}
	clear(r.known)
	changed := !slices.Equal(nodes, r.nodes)
	for _, n := range slices.Concat(nodes, r.seeds) {
		if r.known[n.url] = n; changed {
			clear(n.handshakes) // which would keep the senders of those that have left
		}
	}

	old := r.shards
	shards := make([]*shard, len(table.Shards))
	r.byID = make(map[ident.Shard]*shard, len(shards))
	for i, route := range table.Shards {
		sh := r.find(route.Start)
		if sh.start != route.Start || sh.end != route.End {
			sh = &shard{start: route.Start, end: route.End, sender: r.hostless}
		}
		r.place(sh, route, named)
		shards[i], r.byID[route.Shard] = sh, sh
	}
	r.shards, r.nodes, r.named = shards, nodes, named
	for _, sh := range old {
		if r.find(sh.start) != sh {
			r.changes.dissolved = append(r.changes.dissolved, sh)
		}
	}
	r.changed()
}

// place brings a shard up to date. What waits for it follows it to a new host.
func (r *routing) place(sh *shard, route api.Route, named map[string]*node) {
	if host := r.hostBy(sh, named[route.Host]); host != sh.host {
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
	r.assign(sh)
}

// assign gives a shard to the sender that it should have, with all that waits for it.
func (r *routing) assign(sh *shard) {
	to := r.hostless
	if sh.detour.by != nil {
		to = sh.detour.by.detours
	} else if sh.host != nil {
		to = sh.host.sender
	}
	if to != sh.sender && !sh.breaker.open && len(sh.lines) > 0 {
		if sh.sender.waited > window.Target/2 && to.requests == 0 { // it may be the same queue, by another way
			to.window.Restart(restartWindow)
		}
		sh.sender.suspend(sh)
		to.resume(sh)
		r.changes.stirred = append(r.changes.stirred, to)
	}
	if to != sh.sender && sh.sender.passRetries(sh, to) {
		r.changes.stirred = append(r.changes.stirred, to)
	}
	sh.sender = to
}
