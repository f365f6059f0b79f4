package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// The kernel repeats an unanswered SYN after 1 s, then after 2, then 4. Giving
// up and dialling again keeps the first of those intervals.
const dialTimeout = time.Second

var errNoAddress = errors.New("its address is not known yet")

// peer is a node that we have had something for. One that is no longer used
// has no goroutine and no connection, and costs a few hundred bytes.
type peer struct {
	id           ident.Node
	posts, calls *outbound
	refused      atomic.Bool
	watch        watch                   // see liveness.go
	shared       atomic.Pointer[inbound] // see share.go

	path       atomic.Pointer[path]
	directs    atomic.Uint64 // counts the handshakes by the direct path
	reversed   chan *conn    // see reverse.go
	tunnelsIn  atomic.Int32  // see [tunnelled]
	tunnelAt   atomic.Uint64 // directs, when the latest of those came in
	searching  atomic.Bool
	lostTunnel atomic.Pointer[path] // one that has just failed, for the next search
	volunteers chan ident.Node      // see search.go

	shunnedUntil atomic.Pointer[time.Time] // see shun.go

	surveying chan struct{} // a lock, for the last survey's time and result
	surveyed  time.Time
	near      bool
}

func (t *Transport) peer(id ident.Node) *peer {
	known, ok := t.peers.Load(id)
	if !ok {
		p := &peer{id: id, reversed: make(chan *conn), volunteers: make(chan ident.Node, 2*triedAtOnce), surveying: make(chan struct{}, 1)}
		p.posts, p.calls = newOutbound(t, p, forPosts), newOutbound(t, p, forCalls)
		known, _ = t.peers.LoadOrStore(id, p)
	}
	return known.(*peer)
}

// greeted notes that a node has connected to us. Whatever we held against it is
// out of date, and the replies that it is about to ask for should not be dropped.
func (t *Transport) greeted(id ident.Node) {
	if known, ok := t.peers.Load(id); ok {
		p := known.(*peer)
		p.refused.Store(false)
		p.posts.revive()
		p.calls.revive()
	}
}

func (t *Transport) dead(id ident.Node) bool { return t.cfg.Dead != nil && t.cfg.Dead(id) }

// connect opens a connection by a path. If that is the peer's present one and fails, it looks for another.
func (t *Transport) connect(ctx context.Context, p *peer, by *path, purpose purpose, k Kind) (*conn, error) {
	c, err := t.connectBy(ctx, p, by, purpose, k)
	if ctx.Err() != nil || err != nil && p.path.Load() != by {
		return c, err
	}
	p.noteRefusal(err)
	// A verdict has come from the other end. And while all handshakes are slow, more of them would not help.
	if _, judged := errors.AsType[verdict](err); err != nil && !judged {
		if p.path.CompareAndSwap(by, nil) && by.tunnels() {
			p.lostTunnel.Store(by)
		}
		if !errors.Is(err, errNoGreeting) || t.greetings.patience() == greetTimeout {
			t.searchFor(p)
		}
	}
	return c, err
}

func (p *peer) noteRefusal(err error) {
	p.refused.Store(errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, otherNode) || errors.Is(err, otherCluster))
}

// connectBy opens a connection by one path, and shakes hands.
func (t *Transport) connectBy(ctx context.Context, p *peer, by *path, purpose purpose, k Kind) (*conn, error) {
	slack := t.Slack()
	if by.tunnels() { // the go-between has yet to dial
		slack = 3*slack + dialTimeout
		if purpose == forPosts {
			k = tunnelled
		}
	}
	c, err := t.open(ctx, p, by)
	if err == nil {
		err = t.greetings.attend(ctx, c, slack, func() (err error) {
			c.peer, err = t.greet(c, p.id, purpose, k)
			return err
		})
		if err != nil {
			c.Close()
		}
	}
	if err != nil {
		t.metrics.failedDials.Inc()
		if err == otherCluster || err == otherVersion || err == errNotKeelhaul {
			t.warnings.warn("cannot talk to a node", "peer", p.id, "addr", c.RemoteAddr(), "err", err)
		}
		return nil, fmt.Errorf("connect to node %s: %w", p.id, err)
	}
	if c.indirect = by != nil; !c.indirect && !p.shunned() {
		t.reachedDirectly(p)
	}
	return c, nil
}

func (t *Transport) dial(ctx context.Context, to ident.Node) (*conn, error) {
	if to == t.cfg.Self {
		return t.dialSelf(), nil
	}
	addr, ok := t.cfg.Resolve(to)
	if !ok {
		return nil, errNoAddress
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+t.Slack())
	defer cancel()
	c, err := t.cfg.Env.Net.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return t.adopt(c), nil
}

// dialSelf needs no address, so it works before gossip does.
func (t *Transport) dialSelf() *conn {
	near, far := net.Pipe()
	t.spawn(func() {
		select {
		case <-t.started:
			t.serve(t.adopt(far))
		case <-t.ctx.Done():
		}
	})
	return t.adopt(near)
}

// conn is a connection that closes with the transport.
type conn struct {
	net.Conn
	metrics *metrics
	disown  func() bool

	peer     hello  // what the other end said of itself
	checked  uint64 // see [Transport.displaced]
	indirect bool   // see path.go
}

func (t *Transport) adopt(c net.Conn) *conn {
	t.metrics.connections.Inc()
	return &conn{Conn: c, metrics: t.metrics, disown: context.AfterFunc(t.ctx, func() { c.Close() })}
}

func (c *conn) Close() error {
	if c.disown() {
		c.metrics.connections.Dec()
	}
	return c.Conn.Close()
}

// abort closes the connection and has the kernel drop what it has not sent,
// which would otherwise turn up long after we gave up on it.
func (c *conn) abort() {
	if tcp, ok := c.Conn.(interface{ SetLinger(int) error }); ok {
		tcp.SetLinger(0)
	}
	c.Close()
}
