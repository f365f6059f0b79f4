package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/wake"
)

// A tunnel begins as a connection to the go-between. The dialler then greets its peer on it. That hello
// tells the go-between whom to connect to, and it passes on the hello and all that follows, both ways.
// With keys both halves are sealed, and the go-between is trusted as any holder of the key is.

const (
	// tunnelBuffer is kept for each direction.
	tunnelBuffer = 16 << 10
	// tunnelIdle frees a tunnel whose ends have vanished. Those that are there close it sooner.
	tunnelIdle = 3 * idlePeriod
	// mostTunnels keeps their buffers within 8 MiB.
	mostTunnels = 256
)

// tunnelled marks the hello of posts that come through a tunnel. Their receiver may post on the same connection
// and never dial, so this is how it learns that it relies on a go-between.
const tunnelled Kind = 255

// answerTunnel looks for a path of this node's own to such a peer, until the connection has ended.
func (t *Transport) answerTunnel(p *peer) (ended func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	p.tunnelsIn.Add(1)
	t.spawn(func() {
		for more := true; more; more = wake.After(ctx, time.Second) {
			if p.path.Load() == nil {
				t.searchFor(p)
			}
		}
	})
	return func() {
		cancel()
		p.tunnelsIn.Add(-1)
	}
}

func (t *Transport) openTunnel(ctx context.Context, via *peer) (*conn, error) {
	return t.connectBy(ctx, via, via.hop(), forTunnel, 0)
}

// serveTunnel is the go-between's part. If it fails, the dialler sees only that its connection has closed.
func (t *Transport) serveTunnel(near *conn) {
	select {
	case t.tunnels <- struct{}{}:
		defer func() { <-t.tunnels }()
	default:
		return
	}
	near.SetDeadline(time.Now().Add(admitTimeout + t.Slack()))
	h, err := readHello(near)
	if err != nil || h.from != near.peer.from || h.purpose == forTunnel || t.dead(h.to) {
		return
	}
	p := t.peer(h.to)
	far, err := t.open(t.ctx, p, p.hop())
	if err != nil {
		return
	}
	defer far.Close()
	far.SetDeadline(time.Now().Add(admitTimeout + t.Slack()))
	if _, err := far.Write(h.encode()); err != nil {
		return
	}
	var back sync.WaitGroup
	back.Go(func() { pass(far, near) })
	pass(near, far)
	back.Wait()
}

// pass copies bytes until either connection ends, and then ends the other in the same way.
func pass(from, to *conn) {
	for buffer := make([]byte, tunnelBuffer); ; {
		idle := time.Now().Add(tunnelIdle)
		from.SetDeadline(idle)
		to.SetDeadline(idle)
		n, err := from.Read(buffer)
		if n > 0 {
			if _, err := to.Write(buffer[:n]); err != nil {
				// What the other end said before it closed may still be on its way back.
				to.SetReadDeadline(time.Now().Add(admitTimeout))
				return
			}
		}
		switch {
		case err == io.EOF:
			to.Close()
			return
		case err != nil:
			to.abort()
			return
		}
	}
}
