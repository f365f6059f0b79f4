package client

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
)

// Routes are fetched only while there is traffic. Nothing tells us when a shard
// has merely moved, since its old host forwards, so even good routes grow old.
const (
	routesLife        = 5 * time.Second
	doubtedRoutesLife = 250 * time.Millisecond
	// lifePerRoute keeps a large table, which is dear to make and to read, for longer.
	lifePerRoute = 250 * time.Microsecond
)

// routing is the Client's copy of who hosts what.
type routing struct {
	cluster string  // its id
	routes  []route // by start; empty until the first fetch
	nodes   []*node

	fetching bool
	fetched  time.Time // when the last attempt ended
	doubted  bool
}

// route is where one shard lives. The zero route stands for all shards while
// none is known.
type route struct {
	shard    ident.Shard
	start    ident.Slice
	host     *node   // nil if it has none
	nodes    []*node // the host, and then the other replicas
	stranded bool    // the cluster expects it not to work
}

func (r *routing) find(slice ident.Slice) route {
	i := sort.Search(len(r.routes), func(i int) bool { return r.routes[i].start > slice })
	if i == 0 {
		return route{}
	}
	return r.routes[i-1]
}

func (r *routing) doubt() { r.doubted = true }

// route looks a slice up, and has the routes fetched anew if they are due.
func (c *Client) route(slice ident.Slice) route {
	r := &c.routing
	life := routesLife
	if r.doubted {
		life = max(doubtedRoutesLife, time.Duration(len(r.routes))*lifePerRoute)
	}
	if !r.fetching && time.Since(r.fetched) >= life {
		r.fetching, r.doubted = true, false
		from, cluster := c.anyNode(), r.cluster
		c.workers.Go(func() { c.fetchRoutes(from, cluster) })
	}
	return r.find(slice)
}

func (c *Client) fetchRoutes(from *node, cluster string) {
	var table api.Routes
	_, err := c.getJSON(c.ctx, from, "/v1/cluster/routes", &table)
	if err == nil && cluster == "" {
		var standing api.Standing
		standing, err = c.standing(from)
		cluster = standing.ID
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.routing.fetching, c.routing.fetched = false, time.Now()
	if err != nil {
		c.blame(from, err)
		return
	}
	c.routing.cluster = cluster
	c.adopt(table)
}

// adopt replaces the routes, and forgets the nodes that have left.
func (c *Client) adopt(table api.Routes) {
	named := make(map[string]*node, len(table.URLs))
	nodes := make([]*node, 0, len(table.URLs))
	for _, name := range slices.Sorted(maps.Keys(table.URLs)) {
		if url, err := c.credentials.Load().BaseURL(table.URLs[name]); err == nil {
			named[name] = c.node(url)
			nodes = append(nodes, named[name])
		}
	}
	clear(c.nodes)
	for _, n := range slices.Concat(nodes, c.seeds) {
		c.nodes[n.url] = n
	}

	routes := make([]route, len(table.Shards))
	for i, shard := range table.Shards {
		r := route{shard: shard.Shard, start: shard.Start, host: named[shard.Host], stranded: shard.Stranded}
		if r.host != nil {
			r.nodes = append(r.nodes, r.host)
			if !r.stranded && c.routing.find(r.start).stranded {
				r.host.nextProbe, r.host.failures = time.Time{}, 0
			}
		}
		for _, name := range shard.Replicas {
			if n := named[name]; n != nil && n != r.host {
				r.nodes = append(r.nodes, n)
			}
		}
		routes[i] = r
	}
	c.routing.routes, c.routing.nodes = routes, nodes
	c.wake(c.release(route{}.shard)...) // its failures will be put down to real shards from now on
}
