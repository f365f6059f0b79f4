package main

import (
	"context"
	"net"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A name may stand for several nodes. So it gets as many tries, and each new connection begins at its next address.

// tries returns each --url, once for every node that it may stand for.
func (c *cli) tries(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, headStart)
	defer cancel()
	var again []string
	for _, base := range c.urls {
		to, err := url.Parse(base)
		if err != nil || c.proxied(base) {
			continue
		}
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", to.Hostname()) // the dial will report a failure
		for i, ip := range ips {
			if i > 0 && ip.Unmap().Is4() == ips[0].Unmap().Is4() { // a node may have an address of each family
				again = append(again, base)
			}
		}
	}
	return append(c.urls[:len(c.urls):len(c.urls)], again...)
}

func dialInTurn() func(ctx context.Context, network, address string) (net.Conn, error) {
	to := api.AnyAddress{Lookup: net.DefaultResolver.LookupHost, Dial: new(net.Dialer).DialContext, Within: headStart}
	var dials sync.Map // of *atomic.Uint32, by address
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		count, _ := dials.LoadOrStore(address, new(atomic.Uint32))
		conn, err := to.Connect(context.WithValue(ctx, api.FirstAddressKey{}, count.(*atomic.Uint32).Add(1)-1), address)
		if _, unresolved := err.(*net.DNSError); unresolved {
			err = &net.OpError{Op: "dial", Net: network, Err: err} // which says that nothing was sent
		}
		return conn, err
	}
}
