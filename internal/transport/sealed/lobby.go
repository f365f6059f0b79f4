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
	lobbyPoll   = 10 * time.Millisecond
)

// Lobby holds the connections of one port that have yet to say who they are.
//
// When it is full the oldest is closed: to turn away the newest would let a few
// slow strangers lock everyone out. But a burst of honest clients must not close
// each other's either, so a newcomer waits until the oldest has had its grace.
//
// So a full lobby admits only its size in each grace, and callers wait in the kernel behind strangers.
// Those who send nothing get a shorter one. The port for peers cannot wait at all: see [peerLobby].
type Lobby struct {
	size  int
	grace time.Duration

	mu     sync.Mutex
	queue  list.List // of *guest, oldest first
	places map[net.Conn]*list.Element
}

// NewLobby returns a lobby of that many places. For its grace, a connection is safe from being closed to make room.
func NewLobby(size int, grace time.Duration) *Lobby {
	return &Lobby{size: size, grace: grace, places: map[net.Conn]*list.Element{}}
}

type guest struct {
	conn   net.Conn
	since  time.Time
	spoken bool // as far as has been looked
}

func (g *guest) silent() bool {
	g.spoken = g.spoken || !env.Silent(g.conn)
	return !g.spoken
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
	l.places[c] = l.queue.PushBack(&guest{conn: c, since: time.Now()})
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
		if time.Since(g.since) < silentGrace {
			break // and so have all behind it
		}
		if g.silent() {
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
		l.queue.Remove(place)
		delete(l.places, c)
	}
}
