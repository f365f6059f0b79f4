package chains

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// longestDelay is several round trips, and far less than an attempt's time.
const longestDelay = 60 * time.Millisecond

type dialer = func(ctx context.Context, address string) (net.Conn, error)

// unevenly holds back half of all writes, so that a batch often passes the one before it.
func unevenly(dial dialer, r *rand.Rand) dialer {
	var mu sync.Mutex
	delay := func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		return max(time.Duration(r.Int64N(int64(2*longestDelay)))-longestDelay, 0)
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return unevenConn{conn, delay}, nil
	}
}

type unevenConn struct {
	net.Conn
	delay func() time.Duration
}

func (c unevenConn) Write(p []byte) (int, error) {
	time.Sleep(c.delay())
	return c.Conn.Write(p)
}
