package sealed

import (
	"container/list"
	"net"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

const (
	// tlsGrace is the grace of a connection that must get through a TLS handshake.
	tlsGrace = time.Second
	// silentGrace is that of one that has sent nothing. An honest caller speaks without waiting for us.
	silentGrace = 100 * time.Millisecond
	// crowdGrace is that of one from an address which holds more than its share, where there are shares.
	// It is time enough for a near peer to answer a [challenge].
	crowdGrace = 250 * time.Millisecond
	lobbyPoll  = 10 * time.Millisecond
)

// Lobby holds the connections of one port that have yet to say who they are.
//
// When it is full the oldest is closed: to turn away the newest would let a few
// slow strangers lock everyone out. But a burst of honest clients must not close
// each other's either, so a newcomer waits until the oldest has had its grace.
//
// So a full lobby admits only its size in each grace, and a peer that waits in the kernel behind
// thousands of strangers gives up. Those who show themselves to be no honest caller get a shorter one.
type Lobby struct {
	size  int
	grace time.Duration
	// share, unless zero, is the most guests that an honest address has. A load balancer may have all.
	share int

	mu     sync.Mutex
	queue  list.List // of *guest, oldest first
	places map[net.Conn]*list.Element
	from   map[string]int // how many guests each address has
}

// NewLobby returns a lobby of that many places. For its grace, a connection is safe from being closed to make room.
func NewLobby(size int, grace time.Duration) *Lobby {
	return &Lobby{size: size, grace: grace, places: map[net.Conn]*list.Element{}, from: map[string]int{}}
}

// newPeerLobby is for a port that only nodes should call, each with a few connections.
func newPeerLobby(size int) *Lobby {
	l := NewLobby(size, tlsGrace)
	l.share = max(size/16, 1)
	return l
}

type guest struct {
	conn   net.Conn
	from   string
	since  time.Time
	spoken bool // as far as has been looked
}

// Enter may block for the grace. Call it from the loop that accepts, so that
// those who come meanwhile wait in the kernel, at no cost to us.
func (l *Lobby) Enter(c net.Conn) {
	for !l.tryEnter(c) {
		time.Sleep(lobbyPoll)
	}
}

func (l *Lobby) tryEnter(c net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.queue.Len() >= l.size {
		leaver := l.leaver()
		if leaver == nil {
			return false
		}
		l.remove(leaver.conn)
		leaver.conn.Close()
	}
	g := &guest{conn: c, since: time.Now()}
	if l.share > 0 {
		g.from, _, _ = net.SplitHostPort(c.RemoteAddr().String())
	}
	l.places[c] = l.queue.PushBack(g)
	l.from[g.from]++
	return true
}

// leaver returns a guest whose grace is over, or nil.
func (l *Lobby) leaver() *guest {
	oldest := l.queue.Front().Value.(*guest)
	if time.Since(oldest.since) < l.grace {
		return l.suspect()
	}
	return oldest
}

// suspect returns the oldest guest whose shorter grace is over, or nil.
func (l *Lobby) suspect() *guest {
	for place := l.queue.Front(); place != nil; place = place.Next() {
		g := place.Value.(*guest)
		stayed := time.Since(g.since)
		if stayed < silentGrace {
			break // and so have all behind it
		}
		if g.spoken = g.spoken || !env.Silent(g.conn); !g.spoken || l.share > 0 && l.from[g.from] > l.share && stayed >= crowdGrace {
			return g
		}
	}
	return nil
}

// resize takes effect when the next connection enters. The size must be positive.
func (l *Lobby) resize(size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.size = size
}

// Leave is for a connection that has proved itself, or has closed. It may be repeated.
func (l *Lobby) Leave(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
}

func (l *Lobby) remove(c net.Conn) {
	if place := l.places[c]; place != nil {
		g := l.queue.Remove(place).(*guest)
		delete(l.places, c)
		if l.from[g.from]--; l.from[g.from] == 0 {
			delete(l.from, g.from)
		}
	}
}
