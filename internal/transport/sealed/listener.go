package sealed

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const handshakeTimeout = 5 * time.Second

// listener hands out a connection only once its peer has proved to be a node,
// so that strangers take none of the places that its user keeps for peers.
type listener struct {
	net.Listener
	network   *network
	lobby     *peerLobby
	onTrust   chan struct{} // has a place for each handshake that began without a [challenge]
	examiners examiners
	arrivals  chan arrival

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup
}

type arrival struct {
	conn net.Conn
	err  error
}

func (n *network) Listen(addr string) (net.Listener, error) {
	inner, err := n.env.Net.Listen(addr)
	if err != nil {
		return nil, err
	}
	l := &listener{
		Listener: inner, network: n, lobby: newPeerLobby(n.env.Files.Lobby(), n.inRoster),
		onTrust: make(chan struct{}, trustedHandshakes), arrivals: make(chan arrival),
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.running.Go(l.run)
	return l, nil
}

func (l *listener) run() {
	for l.ctx.Err() == nil {
		raw, err := l.Listener.Accept()
		if err != nil {
			l.deliver(arrival{err: err}) // the user knows which errors pass, and sets the pace
			continue
		}
		l.lobby.enter(raw)
		select {
		case l.onTrust <- struct{}{}:
			l.running.Go(func() { l.admit(raw, func() { <-l.onTrust }) })
		default:
			if l.examiners.add(ask(raw)) {
				l.running.Go(l.examine)
			}
		}
	}
}

// admit calls shaken when the handshake is over.
func (l *listener) admit(raw net.Conn, shaken func()) {
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	defer cancel()
	below := &rationed{raw, handshakeRation}
	c := &conn{Conn: tls.Server(below, l.network.ring.PeerConfig()), ring: l.network.ring}
	err := c.HandshakeContext(ctx)
	below.left = unrationed
	l.lobby.leave(raw)
	shaken()
	if err == nil && l.deliver(arrival{conn: c}) {
		return
	}
	raw.Close()
	// A port check, or a node that gave up or is cut off, says nothing about keys.
	if ctx.Err() == nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
		l.network.turnedAway(raw.RemoteAddr(), err)
	}
}

func (l *listener) deliver(a arrival) bool {
	select {
	case l.arrivals <- a:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	err := l.Listener.Close()
	l.running.Wait()
	return err
}
