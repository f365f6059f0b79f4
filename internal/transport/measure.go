package transport

import "github.com/keelhaul/keelhaul/internal/base/ident"

// Measure probes a peer whose distance is not yet known, so that a later [Transport.Watch] can judge it.
func (t *Transport) Measure(n ident.Node) {
	p := t.peer(n)
	t.liveness.mu.Lock()
	due := p.watch.trip == 0 && !p.watch.probing
	p.watch.probing = p.watch.probing || due
	t.liveness.mu.Unlock()
	if due {
		t.probe(p)
	}
}
