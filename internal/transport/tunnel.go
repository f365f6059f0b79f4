package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// A tunnel begins as a connection to the go-between. The dialler then greets its peer on it. That hello
// tells the go-between whom to connect to, and it passes on the hello and all that follows, both ways.
// With keys both halves are sealed, and the go-between is trusted as any holder of the key is.

const (
	// tunnelBuffer is kept for each direction.
	tunnelBuffer = 4 << 10
	// tunnelIdle frees a tunnel whose ends have vanished. Those that are there close it sooner.
	tunnelIdle = 3 * idlePeriod
)

// mostTunnels keeps their buffers within 8 MiB, or a quarter of [Config.Memory] if that is more. A pair of nodes takes about four.
func mostTunnels(cfg Config) int {
	return min(cfg.Env.Files.Peers()/4, int(max(8<<20, cfg.Memory.Limit()/4)/(2*tunnelBuffer)))
}

// tunnelled marks the hello of posts that come through a tunnel. Their receiver may post on the same connection
// and never dial, so this is how it learns that it relies on a go-between.
const tunnelled Kind = 255

// answerTunnel looks for a path of this node's own to such a peer, while the connection lasts and none is known.
func (t *Transport) answerTunnel(p *peer) (ended func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	p.tunnelAt.Store(p.directs.Load())
	p.tunnelsIn.Add(1)
	t.spawn(func() {
		for more := true; more; more = wake.After(ctx, time.Second) {
			if p.path.Load() == nil && p.unanswered() {
				t.searchFor(p)
			}
		}
	})
	return func() {
		cancel()
		p.tunnelsIn.Add(-1)
	}
}

// unanswered reports whether the peer comes through a tunnel, and has not been dialled since. A link may be cut one way only.
func (p *peer) unanswered() bool {
	return p.tunnelsIn.Load() > 0 && p.directs.Load() == p.tunnelAt.Load()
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
		t.warnOfTunnels()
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

func (t *Transport) warnOfTunnels() {
	t.warnings.warn("cannot join any more nodes that cannot dial each other; mend their links, or raise --memory and the limit on open files", "tunnels", cap(t.tunnels))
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
