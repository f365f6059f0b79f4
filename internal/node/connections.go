package node

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// limitedListener keeps at most so many connections open. It closes the others at once,
// since a client that is left in the kernel's queue takes longer to turn to another node.
type limitedListener struct {
	net.Listener
	most     int64
	open     atomic.Int64
	log      *slog.Logger
	warnings rate.Sometimes
}

func limitConnections(inner net.Listener, most int, log *slog.Logger) net.Listener {
	return &limitedListener{Listener: inner, most: int64(most), log: log, warnings: rate.Sometimes{Interval: 30 * time.Second}}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.open.Load() < l.most {
			l.open.Add(1)
			return &countedConn{c, sync.OnceFunc(func() { l.open.Add(-1) })}, nil
		}
		c.Close()
		l.warnings.Do(func() {
			l.log.Warn("turned away a client, with too many connections open; use fewer, or raise --memory and the limit on open files", "open", l.most)
		})
	}
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// NetConn returns the connection underneath.
func (c *countedConn) NetConn() net.Conn { return c.Conn }

// CloseWrite is how net/http sees to it that a last answer arrives before the reset.
func (c *countedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
