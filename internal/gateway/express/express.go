// Package express is a short cut through net/http for the one kind of request
// that a node gets by the ten thousand: plain, and with a head that is all there at once.
//
// For every request net/http starts a goroutine to watch the connection, stops it
// again, moves several deadlines, and builds a new context, header and response.
// That is the price of streams, slow bodies and clients that leave, and a send
// needs none of it.
//
// So a connection starts here. If one read yields exactly one request, in the
// narrow form that [parser.parse] knows, the server's handler is called with it.
// The rest of a small body may follow within moments, and a long one is the handler's
// to read. At the first thing that is anything else, the connection and the bytes just
// read go to net/http, for good. This package therefore never waits long for part of a
// request, and never rejects one: all that is odd meets the standard library, as if we were not here.
package express

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ownBuffer is what each connection keeps for its requests, and so bounds a head.
	ownBuffer = 4 << 10
	// maxRequest is the size of the largest request, head and body, that is read before its handler is called.
	maxRequest = 16 << 10
	// bodyGrace is how long a body may trail its head. Many clients write the two apart.
	bodyGrace = 10 * time.Millisecond
)

// Lane serves what it can of a listener's connections, and is itself a listener
// that yields the rest.
type Lane struct {
	net.Listener
	server *http.Server
	takes  func(*http.Request) bool

	yielded chan accepted
	closed  chan struct{}
	closing atomic.Bool

	mu        sync.Mutex
	conns     map[net.Conn]context.CancelFunc
	receiving map[net.Conn]bool // those whose handlers read a [longBody]
	accepting sync.WaitGroup
	emptied   chan struct{} // closed once the lane is closed and has no connections
}

type accepted struct {
	conn net.Conn
	err  error
}

// New starts to accept connections. The caller must have server serve the result.
//
// Of server it uses Handler, ConnContext, ErrorLog, ReadHeaderTimeout and
// IdleTimeout; the last three must be set. It takes ConnState for itself.
// takes picks the requests whose handler
// ends by itself, since it will not hear that its client has left. That handler
// must keep neither the request nor its header, must set the Content-Type, and must
// set a deadline before it reads a body that has no method Arrived.
func New(inner net.Listener, server *http.Server, takes func(*http.Request) bool) *Lane {
	l := &Lane{
		Listener: inner, server: server, takes: takes,
		yielded: make(chan accepted), closed: make(chan struct{}), emptied: make(chan struct{}),
		conns: map[net.Conn]context.CancelFunc{}, receiving: map[net.Conn]bool{},
	}
	l.recallStrays(server)
	limitHeads(server)
	l.accepting.Go(l.accept)
	return l
}

// Accept returns the next connection that is for net/http.
func (l *Lane) Accept() (net.Conn, error) {
	select {
	case a := <-l.yielded:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close stops listening and hangs up on idle clients. The others get their answer first.
func (l *Lane) Close() error {
	l.mu.Lock()
	if l.closing.Swap(true) {
		l.mu.Unlock()
		return nil
	}
	close(l.closed)
	for c := range l.conns {
		if !l.receiving[c] {
			_ = c.SetReadDeadline(time.Now())
		}
	}
	if len(l.conns) == 0 {
		close(l.emptied)
	}
	l.mu.Unlock()
	err := l.Listener.Close()
	l.accepting.Wait()
	return err
}

// Drain waits, after Close, until the requests under way are answered or ctx ends.
func (l *Lane) Drain(ctx context.Context) {
	select {
	case <-l.emptied:
	case <-ctx.Done():
	}
}

// Abort is Close, but cuts off the requests under way too.
func (l *Lane) Abort() {
	_ = l.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, cancel := range l.conns {
		cancel()
	}
}

func (l *Lane) accept() {
	for {
		c, err := l.Listener.Accept()
		if err == nil {
			l.start(c)
		} else if !l.yield(accepted{err: err}) { // the server knows which errors pass, and pauses
			return
		}
	}
}

func (l *Lane) yield(a accepted) bool {
	select {
	case l.yielded <- a:
		return true
	case <-l.closed:
		return false
	}
}

func (l *Lane) start(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closing.Load() {
		c.Close()
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	l.conns[c] = cancel
	go func() {
		defer cancel()
		stop := context.AfterFunc(ctx, func() { c.Close() })
		rest := l.serve(ctx, c)
		stop()
		if rest == nil {
			c.Close()
		}
		l.forget(c) // before it is net/http's, whose deadlines Close must leave alone
		if rest != nil && !l.yield(accepted{conn: rest}) {
			c.Close()
		}
	}()
}

func (l *Lane) forget(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.conns, c); len(l.conns) == 0 && l.closing.Load() {
		close(l.emptied)
	}
}

// serve answers requests while it can. It returns the connection as net/http
// should get it, or nil if it is finished.
func (l *Lane) serve(ctx context.Context, c net.Conn) (rest net.Conn) {
	defer func() {
		if p := recover(); p != nil && p != http.ErrAbortHandler {
			l.server.ErrorLog.Printf("http: panic serving %v: %v\n%s", c.RemoteAddr(), p, debug.Stack())
		}
	}()
	headBy := time.Now().Add(l.server.ReadHeaderTimeout)
	_ = c.SetDeadline(headBy)
	if secure := tlsUnder(c); secure != nil && !l.closing.Load() && secure.Handshake() != nil {
		return secure // which remembers its error, for net/http to explain to both sides
	}
	if l.server.ConnContext != nil {
		ctx = l.server.ConnContext(ctx, c)
	}
	p := newParser(ctx, c.RemoteAddr().String())
	w := &response{conn: c, header: http.Header{}, closing: &l.closing, patience: l.server.IdleTimeout}
	buffer := make([]byte, ownBuffer)
	// Close sets closing and then the deadline, and we do it the other way round,
	// so no read outlasts it.
	for !l.closing.Load() {
		n, err := c.Read(buffer)
		if n == 0 && err != nil {
			return nil
		}
		data := buffer[:n]
		r, missing := p.parse(data)
		if missing > 0 && n+missing <= maxRequest {
			data, w.renewed = readMore(c, data, missing), time.Time{}
			r, _ = p.parse(data)
		} else if missing > 0 && l.takes(p.request) {
			arrived := data[n-int(p.request.ContentLength)+missing:]
			if !l.serveLong(w, p.request, &longBody{c, arrived, missing}) {
				return nil
			}
			headBy = time.Time{}
			continue
		}
		if r == nil || !l.takes(r) {
			_ = c.SetDeadline(time.Time{})
			return &rewound{Conn: c, unread: data, headBy: headBy}
		}
		l.server.Handler.ServeHTTP(w, r)
		if !w.finish() {
			return nil
		}
		headBy = time.Time{}
	}
	return nil
}

// serveLong reports whether another request may follow. None may unless this one's body has been read to its end.
func (l *Lane) serveLong(w *response, r *http.Request, body *longBody) bool {
	l.setReceiving(body.conn, true)
	defer l.setReceiving(body.conn, false)
	r.Body, w.receiving = body, true
	l.server.Handler.ServeHTTP(w, r)
	if body.missing > 0 {
		w.header.Set("Connection", "close")
	}
	return w.finish()
}

func (l *Lane) setReceiving(c net.Conn, receiving bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if receiving {
		l.receiving[c] = true
	} else {
		delete(l.receiving, c)
	}
}

// tlsUnder returns the TLS that a connection is or wraps, or nil.
func tlsUnder(c net.Conn) *tls.Conn {
	for {
		switch outer := c.(type) {
		case *tls.Conn:
			return outer
		case interface{ NetConn() net.Conn }:
			c = outer.NetConn()
		default:
			return nil
		}
	}
}

// readMore appends up to n bytes, as many as come within [bodyGrace].
func readMore(c net.Conn, data []byte, n int) []byte {
	_ = c.SetReadDeadline(time.Now().Add(bodyGrace))
	data = slices.Grow(data, n)
	n, _ = io.ReadFull(c, data[len(data):len(data)+n]) // net/http will meet any error that lasts
	return data[:len(data)+n]
}

// rewound is a connection with some bytes put back.
type rewound struct {
	net.Conn
	unread []byte
	headBy time.Time // for its first request, if that is still to come

	pastHead atomic.Bool // of the current request
	lines    int         // read for that head
	plain    int         // requests in a row that would have suited the lane
}

func (c *rewound) Read(p []byte) (int, error) {
	if c.pastHead.Load() || len(p) == 1 { // net/http reads one byte to learn whether the client has left
		return c.read(p)
	}
	return c.readHead(p)
}

func (c *rewound) read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.unread = nil
	}
	return n, nil
}

// SetReadDeadline keeps a new client from getting its time twice. The first
// deadline that net/http sets is for the head.
func (c *rewound) SetReadDeadline(t time.Time) error {
	if !c.headBy.IsZero() {
		t, c.headBy = c.headBy, time.Time{}
	}
	return c.Conn.SetReadDeadline(t)
}

// CloseWrite is how net/http sees to it that a last answer arrives before the reset.
func (c *rewound) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// NetConn returns the connection underneath, as that of a [tls.Conn] does.
func (c *rewound) NetConn() net.Conn { return c.Conn }
