package sealed

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// peerLobby holds the connections of a port for peers that have yet to prove that they are nodes.
//
// It never makes the accept loop wait, since a peer that waits in the kernel behind thousands of strangers gives up.
// When it is full, a stranger is closed. So a flood from very many addresses may push one out before it can answer a
// [challenge], but not a caller from an address in the roster: those make room only while they hold over half of the
// places. That bounds what a process without the key can hold from a node's own machine.
type peerLobby struct {
	size     int
	inRoster func(netip.Addr) bool // or nil

	mu                 sync.Mutex
	members, strangers list.List // of *peerGuest, oldest first
	places             map[net.Conn]*list.Element
	held               map[netip.Prefix]int // places, by source
}

type peerGuest struct {
	guest
	source netip.Prefix // its address, or in IPv6 its network, since one machine has all of that
}

// fewPlaces is as many as one node needs at once.
const fewPlaces = 4

func newPeerLobby(size int, inRoster func(netip.Addr) bool) *peerLobby {
	return &peerLobby{size: size, inRoster: inRoster, places: map[net.Conn]*list.Element{}, held: map[netip.Prefix]int{}}
}

func (l *peerLobby) enter(c net.Conn) {
	queue := &l.strangers
	from, err := netip.ParseAddrPort(c.RemoteAddr().String())
	if err == nil && l.inRoster != nil && l.inRoster(from.Addr()) {
		queue = &l.members
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.places) >= l.size {
		leaver := l.leaver()
		l.remove(leaver)
		leaver.Close()
	}
	address := from.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64)) // which is zero if it has none
	l.places[c] = queue.PushBack(&peerGuest{guest{conn: c}, source})
	l.held[source]++
}

// leaver chooses who makes room. Among the older half of a queue, one that has sent nothing goes first:
// an honest caller speaks at once. Next comes the oldest from the source that holds most, if that is more than a few.
func (l *peerLobby) leaver() net.Conn {
	queue := &l.strangers
	if l.members.Len() > l.size/2 {
		queue = &l.members
	}
	place := queue.Front()
	for range queue.Len() / 2 {
		if g := place.Value.(*peerGuest); g.silent() {
			return g.conn
		}
		place = place.Next()
	}
	leaver, most := queue.Front().Value.(*peerGuest), fewPlaces
	for place := queue.Front(); place != nil; place = place.Next() {
		if g := place.Value.(*peerGuest); l.held[g.source] > most {
			leaver, most = g, l.held[g.source]
		}
	}
	return leaver.conn
}

// leave is for a connection that has proved itself, or has closed. It may be repeated.
func (l *peerLobby) leave(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
}

func (l *peerLobby) remove(c net.Conn) {
	if place := l.places[c]; place != nil {
		l.members.Remove(place) // a list ignores another's element
		l.strangers.Remove(place)
		delete(l.places, c)
		source := place.Value.(*peerGuest).source
		if l.held[source]--; l.held[source] == 0 {
			delete(l.held, source)
		}
	}
}
