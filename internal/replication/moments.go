package replication

import (
	"math/rand/v2"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Sync numbers miss two reverts: a node at rest may make no sync for a minute, and one that was
// reverted may make as many as it lost. So a process also keeps a count for each peer, its moment,
// which every message carries and every answer repeats. A process that is told of a moment which
// it has yet to reach has gone back in time.
//
// A moment goes up only when the peer has repeated it. So it cannot be made up for behind that
// peer's back, and no clock is involved. It never goes down, so a late or repeated message can only
// name one that has been. Each process starts at random, so its predecessors' are far from its own.

// moment is zero if unknown.
type moment uint64

// after is false for the moments of two processes, but for one pair in four billion.
// One process takes 13 years to go so far, at a step a tick.
func (m moment) after(other moment) bool { return m != 0 && other != 0 && m-other-1 < 1<<32 }

type moments struct {
	mu    sync.Mutex
	first moment
	with  map[ident.Node]*exchange
}

// exchange is how far this process and one peer's have come with each other.
type exchange struct {
	ours      moment
	steppedAt tick
	theirs    moment // the latest that was heard
	bar       moment // theirs as of the latest connection; see [bars]
}

// newMoments does not draw on the Env, whose numbers may be the same at every start.
func newMoments() *moments {
	return &moments{first: moment(max(rand.Uint64(), 1)), with: map[ident.Node]*exchange{}}
}

// of needs mu.
func (ms *moments) of(peer ident.Node) *exchange {
	e := ms.with[peer]
	if e == nil {
		e = &exchange{ours: ms.first}
		ms.with[peer] = e
	}
	return e
}

func (ms *moments) get(peer ident.Node) exchange {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	return *ms.of(peer)
}

func (ms *moments) connected(peer ident.Node) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	e := ms.of(peer)
	e.bar = e.theirs
}

// hear takes in a peer's moment, and the one of ours that it repeats.
func (ms *moments) hear(peer ident.Node, theirs, repeated moment, now tick) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	e := ms.of(peer)
	if theirs != 0 && !e.theirs.after(theirs) {
		e.theirs = theirs
	}
	if repeated == e.ours && now > e.steppedAt {
		e.ours, e.steppedAt = e.ours+1, now
	}
}
