package ident

import "net/netip"

// Place stands for a gossip address. A disk and a copy of it have one identity, but two processes
// that run on them at once are at two places. Zero is no place.
type Place uint32

// PlaceOf is the place of an address: FNV-1a of its IP address and its port. Places are stored and sent.
func PlaceOf(addr netip.AddrPort) Place {
	var b [18]byte
	ip := addr.Addr().As16()
	copy(b[:], ip[:])
	b[16], b[17] = byte(addr.Port()>>8), byte(addr.Port())
	p := Place(2166136261)
	for _, c := range b {
		p = (p ^ Place(c)) * 16777619
	}
	return max(1, p)
}

// Move is a disk's own record of having left a place.
type Move struct {
	From  Place
	Syncs uint64 // the disk's number when it was first opened elsewhere
}

// Home is where a node knows a peer's disk to run.
type Home struct {
	Place Place
	Since uint64 // the node's mark for that peer when it took this for the home
}
