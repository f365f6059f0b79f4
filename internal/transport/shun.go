package transport

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// shunFor outlasts the pause between two trials by [Echo].
const shunFor = 8 * time.Second

// Shun says that the link to a peer passes handshakes, and yet keeps failing. For a few seconds it then
// counts as cut, and a tunnel is sought. Unless one is found, connections go on using the link.
func (t *Transport) Shun(n ident.Node) {
	t.peer(n).shunnedUntil.Store(new(time.Now().Add(shunFor + 3*t.Slack())))
	t.Seek(n)
}

// Seek says that connections to a peer keep failing while those to others do not, and has a path sought.
// By itself the transport cannot tell handshakes that are slow for their distance from those of an overloaded cluster.
func (t *Transport) Seek(n ident.Node) {
	if p := t.peer(n); p.path.Load() == nil {
		t.searchFor(p)
	}
}

func (p *peer) shunned() bool {
	until := p.shunnedUntil.Load()
	return until != nil && time.Now().Before(*until)
}
