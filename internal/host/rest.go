package host

import (
	"maps"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Requests is how many requests of any kind this host has had. It shows when a node is idle.
func (h *Host) Requests() uint64 { return h.requests.Load() + h.routed.Load() }

// Forget drops every activation that has nothing to do.
func (h *Host) Forget() {
	for _, sh := range *h.shards.Load() {
		sh.mu.Lock()
		sh.idle.evictDownTo(0, 0)
		sh.session.FitPacked(0)
		busy := make(map[ident.Actor]*activation, len(sh.actors)) // a map never shrinks
		maps.Copy(busy, sh.actors)
		sh.actors = busy
		sh.mu.Unlock()
	}
}
