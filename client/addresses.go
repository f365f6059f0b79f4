package client

import (
	"context"
	"net"
	"time"
)

// addressHeadStart is the longest that one of a name's addresses is tried alone.
const addressHeadStart = 200 * time.Millisecond

// anyAddress connects to whichever of a name's addresses answers first. A [net.Dialer] tries them in
// order, and gives the first all of a short time-out. If that machine is down, it never gets to the others.
type anyAddress struct {
	lookup func(ctx context.Context, host string) ([]string, error)
	dial   dialFunc
	within time.Duration // by half of which all have been begun
}

// firstAddressKey is under which a dial's context may say with which of the name's addresses to begin.
type firstAddressKey struct{}

// firstAddress goes round the addresses once the node has failed. A paused node's kernel still connects, and would win every dial.
func (n *node) firstAddress() uint32 {
	if !n.everLost.Load() {
		return 0
	}
	return n.dials.Add(1)
}

func (a anyAddress) connect(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := a.lookup(ctx, host)
	if err != nil {
		return nil, err
	}
	if len(ips) == 0 {
		return nil, &net.DNSError{Err: "it has no address", Name: host, IsNotFound: true}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes, over := make(chan outcome), make(chan struct{})
	defer close(over)
	try := func(ip string) {
		conn, err := a.dial(ctx, "tcp", net.JoinHostPort(ip, port))
		select {
		case outcomes <- outcome{conn, err}:
		case <-over:
			if err == nil {
				conn.Close()
			}
		}
	}

	first, _ := ctx.Value(firstAddressKey{}).(uint32)
	for begun, failed := 0, 0; ; {
		var next <-chan time.Time
		if begun < len(ips) {
			go try(ips[(first+uint32(begun))%uint32(len(ips))])
			begun, next = begun+1, time.After(min(addressHeadStart, a.within/2/time.Duration(len(ips))))
		}
		select {
		case <-next:
		case o := <-outcomes:
			if failed++; o.err == nil || failed == len(ips) {
				return o.conn, o.err
			}
		}
	}
}
