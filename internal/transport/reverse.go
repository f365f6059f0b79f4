package transport

import (
	"context"
	"errors"
	"time"
)

// A node that cannot dial a peer signals it to dial instead. The peer opens a connection with a handshake of
// its own, and then the two change places: the peer serves it, as if it had accepted it.

// signalAgain is the pause after which a request to dial is taken for lost.
const signalAgain = 300 * time.Millisecond

var errNotDialled = errors.New("it was asked to dial this node, and did not")

// openReversed takes any connection that the peer makes for the purpose, whichever request it answers.
func (t *Transport) openReversed(ctx context.Context, p *peer) (*conn, error) {
	if !t.cfg.Gossip.Admitted(p.id) {
		return nil, errNotDialled
	}
	for late := time.After(dialTimeout + 2*t.Slack()); ; {
		t.signal(p.id, dialMe, 0)
		select {
		case c := <-p.reversed:
			return c, nil
		case <-time.After(signalAgain + t.Slack()):
		case <-late:
			return nil, errNotDialled
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// passReversed gives a connection that a peer has made to whoever waits for one, and reports whether anyone did.
func (t *Transport) passReversed(c *conn) bool {
	select {
	case t.peer(c.peer.from).reversed <- c:
		return true
	default:
		return false
	}
}

// dialBack is the peer's part.
func (t *Transport) dialBack(p *peer) {
	t.favour(func() {
		if c, err := t.connectBy(t.ctx, p, nil, forReversal, 0); err == nil {
			t.serveIfRoom(c)
		}
	})
}
