package router

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// route is the way to one shard.
type route struct {
	shard ident.Shard
	start ident.Slice   // its first
	to    atomic.Uint64 // the host; zero if it is not known
	// unwilling is set if the host itself said that it is, although it had been given up.
	unwilling atomic.Bool
	search    *search // nil if there is none; under the finder's lock
}

func (r *Router) routeOf(slice ident.Slice) *route {
	shard := r.Table().Locate(slice)
	if rt, ok := r.routes.Load(shard.ID); ok {
		return rt.(*route)
	}
	fresh := &route{shard: shard.ID, start: shard.Range.Start}
	fresh.to.Store(uint64(placement.Host(shard, r.Willing)))
	rt, _ := r.routes.LoadOrStore(shard.ID, fresh)
	return rt.(*route)
}

// row is the shard's. A forced recovery may bring a table that lacks it, and then it is that of the shard in its place.
func (rt *route) row(t *placement.Table) *placement.Shard {
	if s := t.Shard(rt.shard); s != nil {
		return s
	}
	return t.Locate(rt.start)
}

func (rt *route) host() ident.Node { return ident.Node(rt.to.Load()) }

// disowned reports whether a route's host has been given up since it was learned.
func (r *Router) disowned(rt *route, host ident.Node) bool {
	return r.givenUp(host) && !rt.unwilling.Load()
}

func (r *Router) givenUp(n ident.Node) bool { return !r.Willing(n) || r.Transport.Silent(n) }

// nameOf is empty for a node that has left the roster.
func (r *Router) nameOf(node ident.Node) string {
	if m := r.Table().Member(node); m != nil {
		return m.Name
	}
	return ""
}

// errNoHost says as much as this node knows of why.
func (r *Router) errNoHost(rt *route) *api.Error {
	table := r.Table()
	row := rt.row(table)
	shard, replicas := row.ID, row.Replicas
	willing := 0
	for _, n := range replicas {
		if table.Seated(n) && r.Willing(n) {
			willing++
		}
	}
	if willing <= len(replicas)/2 {
		return api.Errorf(api.CodeUnavailable,
			"shard %d has only %d of its %d replicas, and refuses until most are back; if their disks are lost for good, an operator must run `keelhaul recover`",
			shard, willing, len(replicas))
	}
	return api.Errorf(api.CodeUnavailable,
		"shard %d has no host: %d of its %d replicas are in reach and ready; retry", shard, willing, len(replicas))
}
