package sealed

import (
	"context"
	"crypto/tls"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/env"
	"github.com/keelhaul/keelhaul/internal/keys"
)

// HTTPS prepares a server for the open network, and returns the listener to
// serve it on. That speaks TLS, and keeps a connection in a [Lobby] until it has
// carried a good token. The lobby has lobbySize places. What a request may do is still
// for the server's handler to decide. admit is called before each connection enters.
func HTTPS(server *http.Server, inner net.Listener, ring *keys.Ring, lobbySize int, admit func(), out *slog.Logger) net.Listener {
	d := &door{Listener: inner, admit: admit, lobby: NewLobby(lobbySize, tlsGrace), out: out, warnings: rate.Sometimes{Interval: warnEvery}}
	server.ErrorLog = log.New(d, "", 0)
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, visitKey{}, visitUnder(c))
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(visitKey{}).(*visit)
		if v.held > 0 {
			r, v.held = r.WithContext(api.WithHeld(r.Context(), v.held)), 0
		}
		if !v.proven && ring.Grant(api.Bearer(r)) != nil {
			v.proven = true
			d.lobby.Leave(v.Conn)
		}
		next.ServeHTTP(w, r)
	})
	return tls.NewListener(d, ring.APIConfig())
}

// visit is one connection. Its requests come one at a time.
type visit struct {
	net.Conn
	door   *door
	proven bool
	held   time.Duration // before its handshake; the first request is told
}

func (v *visit) Close() error {
	v.door.lobby.Leave(v.Conn)
	return v.Conn.Close()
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

// door is the API's listener, below TLS. It puts each connection in the lobby.
type door struct {
	net.Listener
	admit    func()
	lobby    *Lobby
	out      *slog.Logger
	warnings rate.Sometimes
}

func (d *door) Accept() (net.Conn, error) {
	raw, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	arrived := time.Now().Add(-env.InBacklog(raw))
	d.admit()
	d.lobby.Enter(raw)
	return &visit{Conn: raw, door: d, held: time.Since(arrived)}, nil
}

// Write takes the server's log, which has a line for every failed handshake.
func (d *door) Write(p []byte) (int, error) {
	say := func() { d.out.Warn(strings.TrimSpace(string(p))) }
	if strings.HasPrefix(string(p), "http: TLS handshake error") {
		d.warnings.Do(say)
	} else {
		say()
	}
	return len(p), nil
}
