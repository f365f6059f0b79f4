package api

import (
	"context"
	"net"
	"time"
)

// addressHeadStart is the longest that one of a name's addresses is tried alone.
const addressHeadStart = 200 * time.Millisecond

// AnyAddress connects to whichever of a name's addresses answers first. A [net.Dialer] tries them in
// order, and gives the first all of a short time-out. If that machine is down, it never gets to the others.
type AnyAddress struct {
	Lookup func(ctx context.Context, host string) ([]string, error)
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	Within time.Duration // by half of which all have been begun
}

// FirstAddressKey is under which a dial's context may say, by a uint32, with which of the name's addresses to begin.
type FirstAddressKey struct{}

// Connect takes a host:port.
func (a AnyAddress) Connect(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := a.Lookup(ctx, host)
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
		conn, err := a.Dial(ctx, "tcp", net.JoinHostPort(ip, port))
		select {
		case outcomes <- outcome{conn, err}:
		case <-over:
			if err == nil {
				conn.Close()
			}
		}
	}

	first, _ := ctx.Value(FirstAddressKey{}).(uint32)
	for begun, failed := 0, 0; ; {
		var next <-chan time.Time
		if begun < len(ips) {
			go try(ips[(first+uint32(begun))%uint32(len(ips))])
			begun, next = begun+1, time.After(min(addressHeadStart, a.Within/2/time.Duration(len(ips))))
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
