package sealed

import (
	"container/list"
	"context"
	"crypto/tls"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// HTTPConfig is what [HTTP] needs.
type HTTPConfig struct {
	// Ring is nil if the node has no keys. There is then no TLS, and all callers count as one token.
	Ring *keys.Ring
	// Connections is how many may be open, and Lobby how many of those may be strangers'.
	Connections, Lobby int
	// AdmitHandshake is called before each connection enters, if there is TLS.
	AdmitHandshake func()
	Log            *slog.Logger
}

// HTTP prepares a server for the open network, and returns the listener to serve it on. That
// speaks TLS, keeps a connection in a [Lobby] until it has carried a good token, and bounds each
// token's connections (see seats). What a request may do is still for the server's handler to decide.
func HTTP(server *http.Server, inner net.Listener, c HTTPConfig) net.Listener {
	d := &door{Listener: inner, HTTPConfig: c, next: server.Handler}
	d.badHandshakes.Interval, d.crowded.Interval = warnEvery, warnEvery
	if c.Ring == nil {
		c.Lobby = c.Connections
	} else {
		d.tls = c.Ring.APIConfig()
	}
	d.seats = &seats{lobby: NewLobby(1, tlsGrace), places: c.Connections, lobbySize: c.Lobby, good: d.good, holders: map[string]*list.List{}}
	d.seats.count(0)
	server.Handler, server.ErrorLog = d, log.New(d, "", 0)
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, visitKey{}, visitUnder(c))
	}
	return d
}

// door is the API's listener, and sees each request before its handler does.
type door struct {
	net.Listener
	HTTPConfig
	tls   *tls.Config
	seats *seats
	next  http.Handler

	badHandshakes, crowded rate.Sometimes
}

func (d *door) Accept() (net.Conn, error) {
	raw, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	v := &visit{Conn: raw, seats: d.seats}
	if d.tls == nil {
		d.seats.lobby.Enter(raw)
		return v, nil
	}
	arrived := time.Now().Add(-env.InBacklog(raw))
	d.AdmitHandshake()
	d.seats.lobby.Enter(raw)
	v.held = time.Since(arrived)
	return newClientConn(v, d.tls), nil
}

func (d *door) good(token string) bool { return d.Ring == nil || d.Ring.Grant(token) != nil }

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v := r.Context().Value(visitKey{}).(*visit)
	if v.held > 0 {
		r, v.held = r.WithContext(api.WithHeld(r.Context(), v.held)), 0
	}
	v.begin()
	defer v.end()

	var token string
	if d.Ring != nil {
		token = api.Token(r)
	}
	switch good := d.good(token); {
	case good && v.seated && token == v.token:
	case good && d.seats.take(v, token):
		v.seated = true
	case good && monitors(r, token):
		w.Header().Set("Connection", "close")
	case good:
		d.crowded.Do(func() {
			d.Log.Warn("turned away a client, with too many connections open; use fewer, or raise --memory and the limit on open files", "open", d.seats.most())
		})
		panic(http.ErrAbortHandler) // hang up, so that it turns to another node
	case v.seated && !d.good(v.token):
		w.Header().Set("Connection", "close") // the token that it sits by has been revoked
	}
	d.next.ServeHTTP(w, r)
}

// monitors reports whether a request is served even if there is no seat for it. A health
// check needs no token. One that has one is a client's, and shares the fate of its other requests.
func monitors(r *http.Request, token string) bool {
	path := r.URL.Path
	return path == "/metrics" || token == "" && (path == "/healthz" || path == "/readyz")
}

// Write takes the server's log, which has a line for every failed handshake.
func (d *door) Write(p []byte) (int, error) {
	say := func() { d.Log.Warn(strings.TrimSpace(string(p))) }
	if strings.HasPrefix(string(p), "http: TLS handshake error") {
		d.badHandshakes.Do(say)
	} else {
		say()
	}
	return len(p), nil
}

// visit is one connection, below TLS. Its requests come one at a time.
type visit struct {
	net.Conn
	seats  *seats
	held   time.Duration // before its handshake; the first request is told
	seated bool          // it has been given a seat
	rests  atomic.Int64  // since when, in Unix nanoseconds; zero while it has a request

	// Guarded by seats.mu. Only the visit's own requests change token, so they may read it without.
	token string
	seat  *list.Element
	gone  bool
}

func (v *visit) begin() { v.rests.Store(0) }

func (v *visit) end() { v.rests.Store(time.Now().UnixNano()) }

func (v *visit) Close() error {
	defer v.seats.leave(v)
	return v.Conn.Close()
}

// CloseWrite is how net/http sees to it that a last answer arrives before the reset.
func (v *visit) CloseWrite() error {
	if half, ok := v.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// visitUnder looks through TLS, and whatever else wraps a connection as TLS does.
func visitUnder(c net.Conn) *visit {
	for {
		if v, ok := c.(*visit); ok {
			return v
		}
		c = c.(interface{ NetConn() net.Conn }).NetConn()
	}
}

type visitKey struct{}
