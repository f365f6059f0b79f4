package node

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/express"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/sealed"
)

// drainTimeout is how long requests in flight get to finish when the node stops.
const drainTimeout = 1500 * time.Millisecond

// front is an HTTP server, with TLS if the node has keys.
type front struct {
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
	f := new(front)
	// The gateway sets the deadlines of bodies and responses, request by request.
	f.server = &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute, // longer than clients keep theirs, so that they hang up first
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(e.Log.Handler(), slog.LevelWarn),
	}
	listener = limitConnections(listener, maxConnections, e.Log)
	if cfg.ring != nil {
		// A full lobby leaves room to accept the newcomer for whom it will close its oldest.
		listener = sealed.HTTPS(f.server, listener, cfg.ring, min(e.Files.Lobby(), maxConnections-1), admitHandshake, e.Log)
	}
	f.lane = express.New(listener, f.server, gateway.Brief)
	f.serving.Go(func() { _ = f.server.Serve(f.lane) }) // it retries what can be retried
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
