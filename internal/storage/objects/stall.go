package objects

import (
	"context"
	"net"
	"time"
)

// watchedConn fails once no byte has passed for the patience, in either direction. A limit on
// a whole request would fail a large file on a slow link, and with none a stalled store holds the command for ever.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(patience)) // fails only if the read will
	return c.Conn.Read(p)
}

// Write goes in pieces, since it returns only when all has been taken.
func (c watchedConn) Write(p []byte) (written int, err error) {
	const piece = 32 << 10
	for written < len(p) && err == nil {
		_ = c.SetDeadline(time.Now().Add(patience)) // also for the read that waits for the answer
		var n int
		n, err = c.Conn.Write(p[written:min(written+piece, len(p))])
		written += n
	}
	return written, err
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func watched(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn}, nil
	}
}
