package router

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// A silent host is replaced in a quarter of a second, and the transport would take over a second to fail its calls.
// So its shards are searched for as soon as it falls silent. The calls that it has are ended only once another
// node hosts one of those: that puts them in doubt, and a silence that passes should cost nothing but time.

// suspect begins a search for each shard that a silent node was thought to host.
func (f *finder) suspect(silent ident.Node) {
	r := f.router
	if r.Ready() != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := f.peers[silent]; p != nil {
		p.suspected = true
	}
	for _, known := range r.routes.Range {
		rt := known.(*route)
		if rt.to.CompareAndSwap(uint64(silent), 0) && rt.search == nil && r.ctx.Err() == nil {
			f.begin(rt)
			rt.search.slice = rt.search.slices.Start
		}
	}
}

// believes reports whether a peer has said that it hosts a slice, and has not been silent ever since.
func (f *finder) believes(p *peer, slice ident.Slice) bool {
	return p.hosts(slice) && !(p.suspected && f.router.Transport.Silent(p.id))
}

// abandonSilent ends the calls that wait for a shard's silent replicas, now that it has this host.
func (f *finder) abandonSilent(s *search, host ident.Node, then *later) {
	for _, p := range s.peers {
		if host != 0 && p.id != host && f.router.Transport.Silent(p.id) {
			then.add(func() { f.router.Transport.Abandon(p.id, transport.KindActor) })
		}
	}
}
