package host

// Unsaved is how many bytes are in the callers' accounts, and how many in the one that they share.
func (h *Host) Unsaved() (callers, shared int64) {
	for c := range h.clients.All() {
		callers += c.unsaved.Load()
	}
	return callers, h.spared.Load()
}
