package cluster

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// SendUntil has the client's requests fail from some time on, unless it is called again. The client tries them again as usual.
func (s *Session) SendUntil(until time.Time) { s.until.Store(&until) }

// dial makes a connection that discards its unsent bytes when it is closed. The
// kernel would otherwise deliver a closed session's records minutes later, once a cut has healed.
func (s *Session) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := api.AnyAddress{Lookup: net.DefaultResolver.LookupHost, Dial: new(net.Dialer).DialContext, Within: time.Second}.Connect(ctx, address)
	if err != nil {
		return nil, err
	} else if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // which fails only for a connection that has ended
	}
	return &leased{conn, s}, nil
}

// leased looks at the time at the last moment, since the process may have been paused.
type leased struct {
	net.Conn
	session *Session
}

func (l *leased) Write(data []byte) (int, error) {
	if until := l.session.until.Load(); until != nil && time.Now().After(*until) {
		return 0, errors.New("the connector may have lost its partitions")
	}
	return l.Conn.Write(data)
}
