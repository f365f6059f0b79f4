package node

import (
	"net"
	"net/netip"
	"strconv"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// rosterHosts tells the ports for peers which IP addresses are members'. It knows none until it has a table to follow.
type rosterHosts struct {
	mu     sync.Mutex
	latest func() *placement.Table
	table  *placement.Table // that the rest was made from
	places map[ident.Place]bool
	ports  map[uint16]bool // of those places, which are hashes of an IP address and a port
}

func (r *rosterHosts) follow(latest func() *placement.Table) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest = latest
}

func (r *rosterHosts) has(ip netip.Addr) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil {
		return false
	}
	if t := r.latest(); t != nil && t != r.table {
		r.read(t)
	}
	for port := range r.ports {
		if r.places[ident.PlaceOf(netip.AddrPortFrom(ip, port))] {
			return true
		}
	}
	return false
}

func (r *rosterHosts) read(t *placement.Table) {
	r.table, r.places, r.ports = t, map[ident.Place]bool{}, map[uint16]bool{}
	for _, m := range t.Members {
		place := m.Resolved
		if addr, err := netip.ParseAddrPort(m.Addr); err == nil {
			place = ident.PlaceOf(addr)
		}
		_, digits, _ := net.SplitHostPort(m.Addr)
		port, _ := strconv.ParseUint(digits, 10, 16) // the member has listened on it
		r.places[place], r.ports[uint16(port)] = true, true
	}
}
