package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

const admitTimeout = 5 * time.Second

func (t *Transport) accept() {
	for {
		raw, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // most likely out of file descriptors, which passes
			t.warnings.warn("cannot accept connections from other nodes; check the limit on open files", "err", err)
			time.Sleep(tick)
			continue
		}
		t.serveIfRoom(t.adopt(raw))
	}
}

func (t *Transport) serveIfRoom(c *conn) {
	select {
	case t.slots <- struct{}{}:
		t.spawn(func() {
			t.serve(c)
			<-t.slots
		})
	default:
		t.reject(c, fmt.Errorf("%d connections are open already; if they are from nodes, raise the limit on open files", cap(t.slots)))
		c.Close()
	}
}

// serve is the whole life of a connection that a peer opened.
func (t *Transport) serve(c *conn) {
	passed := false
	defer func() {
		if !passed {
			c.Close()
		}
	}()
	t.lobby.Enter(c)
	c.SetDeadline(time.Now().Add(admitTimeout + t.Slack()))
	h, err := t.admit(c)
	c.SetDeadline(time.Time{})
	t.lobby.Leave(c)
	switch {
	case err == io.EOF: // a port check, or a dialler that gave up
		return
	case err == waiting, err == nil && h.purpose == forRollCall:
		return
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, net.ErrClosed):
		t.reject(c, errors.New("it was too slow to finish the handshake"))
		return
	case err != nil:
		t.reject(c, err)
		return
	}
	c.peer = h
	t.greeted(h.from)
	switch h.purpose {
	case forStream:
		t.onStream[h.kind](h.from, t.newStream(c, h.kind))
	case forReversal:
		passed = t.passReversed(c)
	case forTunnel:
		t.serveTunnel(c)
	case forPosts, forCalls:
		t.serveInbound(c, h)
	}
}

func (t *Transport) serveInbound(c *conn, h hello) {
	in := newInbound(t, c, h.from)
	if h.purpose == forPosts {
		if h.kind == tunnelled {
			defer t.answerTunnel(t.peer(h.from))()
		}
		if t.onPoster != nil {
			t.onPoster(h.from)
		}
		defer t.share(in)()
	}
	if err := in.run(); errors.Is(err, errProtocol) || err == otherCluster {
		t.reject(c, err)
	}
}

func (t *Transport) reject(c *conn, why error) {
	if t.ctx.Err() == nil {
		t.metrics.rejected.Inc()
		t.warnings.warn("rejected a connection to the cluster port", "from", c.RemoteAddr(), "err", why)
	}
}
