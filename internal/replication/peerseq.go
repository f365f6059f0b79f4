package replication

import (
	"math/rand/v2"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Sync numbers miss two reverts: a node at rest may make no sync for a minute, and one that was
// reverted may make as many as it lost. So a process also keeps a count for each peer, its peer sequence
// number, which every message carries and every answer repeats. A process that is told of a number which
// it has yet to reach has gone back in time.
//
// The number goes up only when the peer has repeated it. So it cannot be made up for behind that
// peer's back, and no clock is involved. It never goes down, so a late or repeated message can only
// name one that has been. Each process starts at random, so its predecessors' are far from its own.

// peerSeq is a peer sequence number, or zero if that is unknown. On the wire its field is named moment.
type peerSeq uint64

// after is false for the numbers of two processes, but for one pair in four billion.
// One process takes 13 years to go so far, at a step a tick.
func (s peerSeq) after(other peerSeq) bool { return s != 0 && other != 0 && s-other-1 < 1<<32 }

type peerSeqs struct {
	mu    sync.Mutex
	first peerSeq
	with  map[ident.Node]*exchange
}

// exchange is how far this process and one peer's have come with each other.
type exchange struct {
	ours      peerSeq
	steppedAt tick
	theirs    peerSeq // the latest that was heard
	bar       peerSeq // theirs as of the latest connection; see [bars]
}

// newPeerSeqs does not draw on the Env, whose numbers may be the same at every start.
func newPeerSeqs() *peerSeqs {
	return &peerSeqs{first: peerSeq(max(rand.Uint64(), 1)), with: map[ident.Node]*exchange{}}
}

// of needs mu.
func (ps *peerSeqs) of(peer ident.Node) *exchange {
	e := ps.with[peer]
	if e == nil {
		e = &exchange{ours: ps.first}
		ps.with[peer] = e
	}
	return e
}

func (ps *peerSeqs) get(peer ident.Node) exchange {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return *ps.of(peer)
}

func (ps *peerSeqs) connected(peer ident.Node) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	e := ps.of(peer)
	e.bar = e.theirs
}

// hear takes in a peer's number, and the one of ours that it repeats.
func (ps *peerSeqs) hear(peer ident.Node, theirs, repeated peerSeq, now tick) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	e := ps.of(peer)
	if theirs != 0 && !e.theirs.after(theirs) {
		e.theirs = theirs
	}
	if repeated == e.ours && now > e.steppedAt {
		e.ours, e.steppedAt = e.ours+1, now
	}
}
