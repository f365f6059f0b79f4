package membership

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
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

// literal returns the address in hostPort, unless that has a host name. It takes an IPv4
// address in brackets too, which is how one template serves for both families.
func literal(hostPort string) (addr netip.AddrPort, ok bool) {
	host, port, _ := splitAddr(hostPort)
	ip, err := netip.ParseAddr(host)
	return netip.AddrPortFrom(ip.Unmap(), port), err == nil
}

// locate returns the address behind what a node advertises, if that is known without a look-up.
func (c *census) locate(id ident.Node, hostPort string) (addr netip.AddrPort, ok bool) {
	if known, ok := c.lastKnown[id]; ok && known.name == hostPort {
		return known.addr, true
	}
	return literal(hostPort)
}

// Locate replaces the host name that a node advertises by the address at which gossip last had it, if it ever did.
// So nodes that have met need no name server until one of them moves, and it is gossip that finds that one.
func (m *Membership) Locate(id ident.Node, hostPort string) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if addr, ok := m.census.locate(id, hostPort); ok {
		return addr.String()
	}
	return hostPort
}

// IsHostName reports whether hostPort has a name, which may stand for other addresses later.
func IsHostName(hostPort string) bool { _, ok := literal(hostPort); return !ok }

// Moved reports whether the name that this node advertises no longer stands for the address that it gives its peers.
func (m *Membership) Moved(ctx context.Context) bool {
	addrs, err := Resolve(ctx, m.cfg.Env, m.cfg.Self.Addr)
	return err == nil && !slices.Contains(addrs, m.addr)
}

// Resolve returns the addresses that hostPort stands for. Only a host name
// reaches the system's resolver, so a simulation that uses none stays sealed.
func Resolve(ctx context.Context, e env.Env, hostPort string) ([]netip.AddrPort, error) {
	host, port, err := splitAddr(hostPort)
	if err != nil {
		return nil, err
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.AddrPort{netip.AddrPortFrom(ip.Unmap(), port)}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var ips []netip.Addr
	if e.LookUp != nil {
		ips, err = e.LookUp(ctx, host)
	} else {
		ips, err = net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}
	addrs := make([]netip.AddrPort, len(ips))
	for i, ip := range ips {
		addrs[i] = netip.AddrPortFrom(ip.Unmap(), port)
	}
	return addrs, err
}

// advertised returns the one IP address that memberlist needs for this node.
// It prefers IPv4, as net.Listen does when it is given a name.
func advertised(e env.Env, hostPort string) (netip.AddrPort, error) {
	addrs, err := Resolve(context.Background(), e, hostPort)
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
