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
// When it is full, the oldest stranger is closed. So a flood may push a stranger out before it can answer a
// [challenge], but not a caller from an address in the roster: those make room only while they hold over half of the
// places. That bounds what a process without the key can hold from a node's own machine.
type peerLobby struct {
	size     int
	inRoster func(netip.Addr) bool // or nil

	mu                 sync.Mutex
	members, strangers list.List // of *guest, oldest first
	places             map[net.Conn]*list.Element
}

func newPeerLobby(size int, inRoster func(netip.Addr) bool) *peerLobby {
	return &peerLobby{size: size, inRoster: inRoster, places: map[net.Conn]*list.Element{}}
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
	l.places[c] = queue.PushBack(&guest{conn: c})
}

// leaver chooses who makes room. Among the older half of a queue, one that has sent nothing goes first:
// an honest caller speaks at once.
func (l *peerLobby) leaver() net.Conn {
	queue := &l.strangers
	if l.members.Len() > l.size/2 {
		queue = &l.members
	}
	place := queue.Front()
	for range queue.Len() / 2 {
		if g := place.Value.(*guest); g.silent() {
			return g.conn
		}
		place = place.Next()
	}
	return queue.Front().Value.(*guest).conn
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
	}
}
