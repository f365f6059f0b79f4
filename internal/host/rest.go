package host

import "slices"

// Requests is how many requests of any kind this host has had. It shows when a node is idle.
func (h *Host) Requests() uint64 { return h.requests.Load() + h.routed.Load() }

// Forget drops every activation that has nothing to do.
func (h *Host) Forget() {
	for _, sh := range *h.shards.Load() {
		sh.mu.Lock()
		sh.evictDownTo(0, 0)
		sh.idle.queue = slices.Clone(sh.idle.queue) // so that the room of the others is freed
		sh.session.FitPacked(0)
		sh.actors.shrink()
		sh.mu.Unlock()
	}
}
