package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// rememberedSessions is for how many nodes a handshake can skip the certificate.
const rememberedSessions = 1024

// dialError is a failure to connect, so nothing was sent.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// dialer opens a Client's connections.
type dialer struct {
	life context.Context // the Client's: net/http lets a dial outlive its request
	dial func(ctx context.Context, address string) (net.Conn, error)
	tls  *tls.Config

	// Each step is given more than a request is, since the next request can use what comes too late for this one.
	within time.Duration
	far    time.Duration // a connection that takes longer shows that requests need more time
}

// newTransports returns one that keeps connections, and one that opens a connection for each request. That is only for
// retries, of which few are under way, so its handshakes need not take turns.
func (q *requester) newTransports(config Config) (shared, unshared *http.Transport) {
	d := &dialer{life: q.ctx, dial: config.Dial, tls: config.TLS.Clone(), within: q.mostPatience(), far: q.attemptTimeout}
	if d.dial == nil {
		d.dial = api.AnyAddress{Lookup: net.DefaultResolver.LookupHost, Dial: new(net.Dialer).DialContext, Within: q.attemptTimeout}.Connect
	}
	if d.tls == nil {
		d.tls = new(tls.Config)
	}
	if d.tls.ClientSessionCache == nil {
		d.tls.ClientSessionCache = tls.NewLRUClientSessionCache(rememberedSessions)
	}
	shared = &http.Transport{
		DialContext:         forTransport(d.plain),
		DialTLSContext:      inTurn(forTransport(d.secure)),
		MaxIdleConnsPerHost: 4 * maxRequests,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
		WriteBufferSize:     16 << 10, // so that a thin batch leaves in one write
	}
	unshared = shared.Clone()
	unshared.DialTLSContext, unshared.DisableKeepAlives = forTransport(d.secure), true
	return shared, unshared
}

// errStale marks the failure of a connection that had carried an earlier request. Whatever is at the other end may close
// one at any time, so that says nothing against the node. Only a new connection can, and the next attempt gets one.
var errStale = errors.New("a kept connection has broken")

// ownConnectionKey is in the context of a request that is to have a new connection, and share it with none.
type ownConnectionKey struct{}

// dialFunc is what net/http opens connections with. The context has the values of the request that asked.
type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// handshakeQueue names the batches that take turns at a node's handshakes. A node of the cluster has just the zero one,
// as a rule. A load balancer carries the batches of all senders, which would time out in a single queue. So does the
// only node in reach.
type handshakeQueue struct {
	sender *sender
	retry  bool
}

// handshake returns what a queue's batches take turns by.
func (n *node) handshake(q handshakeQueue) chan struct{} {
	if n.handshakes[q] == nil {
		n.handshakes[q] = make(chan struct{}, 1)
	}
	return n.handshakes[q]
}

// need is a batch's want of a connection, and is in its request's context under needKey.
type need struct {
	handshake chan struct{}                 // its queue's, at its node
	met       atomic.Pointer[chan struct{}] // nil unless it is waiting, and closed when it no longer is

	connecting *atomic.Int32 // in which it counts while it waits
	counted    atomic.Int32
	over       atomic.Bool
	connected  atomic.Pointer[time.Time]

	early func(*bufio.Reader) (late http.Header, _ error) // reads the parts of an answer of [api.EarlyType]
}

type needKey struct{}

// begin may come again after end, if the connection that the batch got was dead.
func (n *need) begin() {
	n.count(1)
	n.met.Store(new(make(chan struct{})))
}

func (n *need) count(as int32) {
	n.connecting.Add(as - n.counted.Swap(as))
	if n.over.Load() { // a caller's transport may trace after it has returned
		n.connecting.Add(-n.counted.Swap(0))
	}
}

func (n *need) end() {
	n.count(0)
	if met := n.met.Swap(nil); met != nil {
		close(*met)
	}
}

// errUnwanted reaches no caller, since its request has a connection or is over.
var errUnwanted = errors.New("the connection is no longer wanted")

// inTurn has a queue's batches shake hands with a node one at a time, and only if they still need to.
//
// net/http dials for each request that finds no idle connection, and goes on with that though the request
// gets another. When processors are short, answers are slow, so most requests find none. Their handshakes
// cost both ends far more than the messages do, and would keep the answers slow.
//
// Reads and watches cannot share a request while they wait, and a probe must not wait behind a handshake that hangs.
func inTurn(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		n, ok := ctx.Value(needKey{}).(*need)
		if !ok {
			return dial(ctx, network, address)
		}
		met := n.met.Load()
		if met == nil {
			return nil, errUnwanted
		}
		select {
		case n.handshake <- struct{}{}:
			defer func() { <-n.handshake }()
			return dial(ctx, network, address)
		case <-*met:
			return nil, errUnwanted
		}
	}
}

// firstAddress goes round the addresses once the node has failed. A paused node's kernel still connects, and would win every dial.
func (n *node) firstAddress() uint32 {
	if !n.everLost.Load() {
		return 0
	}
	return n.dials.Add(1)
}

// nodeKey is under which every request's context has the node that it is for.
type nodeKey struct{}

// forTransport makes a dial function for net/http.
func forTransport(open func(address string, to *node) (net.Conn, error)) dialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := open(address, ctx.Value(nodeKey{}).(*node))
		if err != nil {
			return nil, dialError{err}
		}
		return conn, nil
	}
}

func (d *dialer) plain(address string, to *node) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(d.life, d.within)
	defer cancel()
	began := time.Now()
	conn, err := d.dial(context.WithValue(ctx, api.FirstAddressKey{}, to.firstAddress()), address)
	if err != nil {
		return nil, err
	}
	// No answer of so far a node is ever in time to tell of the distance. A paused node's kernel connects at once.
	if took := time.Since(began); took > d.far {
		to.latency.note(took)
	}
	l := &link{Conn: conn, among: &to.links}
	l.among.add(l)
	return l, nil
}

// link is a connection of the Client's own transport. net/http calls one reused even if
// it was only dialled for another request, so it cannot say whether connections are kept.
type link struct {
	net.Conn
	among    *links
	answered atomic.Bool
	requests atomic.Int32 // that it has been given
}

func (l *link) Close() error {
	l.among.remove(l)
	return l.Conn.Close()
}

// discard closes a connection that has carried something else than a node's answer. The true one may
// still be on its way, and would be taken for that to the next request. The link may be nil.
func (l *link) discard() {
	if l != nil {
		l.Close()
	}
}

// linkOf returns nil for a connection of the caller's transport.
func linkOf(conn net.Conn) *link {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	l, _ := conn.(*link)
	return l
}

func (d *dialer) secure(address string, to *node) (net.Conn, error) {
	raw, err := d.plain(address, to)
	if err != nil {
		return nil, err
	}
	config := d.tls.Clone()
	config.RootCAs = api.CurrentAuthorities(config.RootCAs)
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // net/http has joined them
	}
	ctx, cancel := context.WithTimeout(d.life, d.within)
	defer cancel()
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}
