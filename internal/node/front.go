package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/gateway/express"
	"github.com/keelhaul/keelhaul/internal/transport/sealed"
)

// drainTimeout is how long requests in flight get to finish when the node stops.
const drainTimeout = 1500 * time.Millisecond

// front is an HTTP server, with TLS if the node has keys.
type front struct {
	lingerer
	server  *http.Server
	lane    *express.Lane
	serving sync.WaitGroup
}

func listenHTTP(cfg Config, addr string, maxConnections int, handler http.Handler, admitHandshake func()) (*front, error) {
	e := cfg.Env
	listener, err := e.Net.Listen(addr)
	if err != nil {
		return nil, err
	}
	f := &front{lingerer: lingerer{next: handler}}
	// The gateway sets the deadlines of bodies and responses, request by request.
	f.server = &http.Server{
		Handler:           &f.lingerer,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute, // longer than clients keep theirs, so that they hang up first
		MaxHeaderBytes:    16 << 10,
	}
	listener = &patientListener{Listener: listener, log: e.Log, warnings: rate.Sometimes{Interval: 30 * time.Second}}
	listener = sealed.HTTP(f.server, listener, sealed.HTTPConfig{
		Ring: cfg.ring, Connections: maxConnections, Lobby: e.Files.Lobby(), AdmitHandshake: admitHandshake, Log: e.Log,
	})
	f.lane = express.New(listener, f.server, gateway.Brief)
	f.serving.Go(func() { _ = f.server.Serve(f.lane) }) // it ends only with its listener
	return f, nil
}

// drain stops taking requests, and waits a while for those in flight.
func (f *front) drain(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_ = f.lane.Close()
	_ = f.server.Shutdown(ctx) // close cuts off whatever is left
	f.lane.Drain(ctx)
}

func (f *front) close() {
	_ = f.server.Close()
	f.lane.Abort()
	f.serving.Wait()
}

// acceptPause is the wait after an accept has failed.
const acceptPause = 50 * time.Millisecond

// patientListener fails only once it is closed. net/http would stop serving at the first
// error that does not call itself temporary, as a shortage of the kernel's memory does not.
type patientListener struct {
	net.Listener
	log      *slog.Logger
	warnings rate.Sometimes
}

func (l *patientListener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return c, err
		}
		l.warnings.Do(func() { l.log.Warn("cannot accept a client's connection; trying again", "err", err) })
		time.Sleep(acceptPause)
	}
}
