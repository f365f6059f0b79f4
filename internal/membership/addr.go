package membership

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
)

const lookupTimeout = 5 * time.Second

func splitAddr(hostPort string) (host string, port uint16, err error) {
	host, digits, splitErr := net.SplitHostPort(hostPort)
	n, portErr := strconv.ParseUint(digits, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || n == 0 {
		return "", 0, errors.New("an address must be HOST:PORT, such as 10.0.0.1:7400")
	}
	return host, uint16(n), nil
}

// resolve returns the addresses that hostPort stands for. Only a host name
// reaches the system's resolver, so a simulation that uses none stays sealed.
func resolve(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	host, port, err := splitAddr(hostPort)
	if err != nil {
		return nil, err
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.AddrPort{netip.AddrPortFrom(ip.Unmap(), port)}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	addrs := make([]netip.AddrPort, len(ips))
	for i, ip := range ips {
		addrs[i] = netip.AddrPortFrom(ip.Unmap(), port)
	}
	return addrs, err
}

// advertised returns the one IP address that memberlist needs for this node.
// It prefers IPv4, as net.Listen does when it is given a name.
func advertised(hostPort string) (netip.AddrPort, error) {
	addrs, err := resolve(context.Background(), hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addr := addrs[max(0, slices.IndexFunc(addrs, func(a netip.AddrPort) bool { return a.Addr().Is4() }))]
	if addr.Addr().IsUnspecified() {
		return netip.AddrPort{}, errors.New("other nodes cannot connect to that: give --advertise an address that they can")
	}
	return addr, nil
}

// resolved is [Member.Resolved] for a node that advertises hostPort and runs at addr.
func resolved(hostPort string, addr netip.AddrPort) ident.Place {
	if _, err := netip.ParseAddrPort(hostPort); err == nil {
		return 0
	}
	return ident.PlaceOf(addr)
}
