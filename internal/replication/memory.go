package replication

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// memory divides [Config.Memory] in five, between all that holds entries or rows.
//
// An entry may be larger than a pool, and then has it to itself. So the bound is that memory and
// two of the largest entries, with the copies that are made in passing, the rows that one entry changes, and three
// of the largest from each [peerPool].
type memory struct {
	forWindows int // appends that leaders send unasked
	forTails   int // the logs' last entries
	tails      atomic.Int64

	// A holder of in may wait for read, here or on another node, and one of out for another
	// node's in. A holder of answers may wait for read and for the network, and is waited for by another node's in.
	// A holder of read may wait for overdraft, whose holder waits only for the disk. So there is no cycle.
	in   *peerPool // fetched entries, and snapshots being received
	read pool      // entries read from the disk, to be applied or sent, and the rows that entries are changing

	// These two share a fifth.
	out     *peerPool // snapshots being sent
	answers *peerPool // to fetches, until they have been written to their connections

	overdraft chan struct{} // full while an entry is applied whose rows did not fit in read
}

func newMemory(bytes int) *memory {
	part := bytes / 5
	return &memory{
		forWindows: part, forTails: part, in: &peerPool{all: newPool(part), twoThirds: true}, out: newPeerPool(part / 2), read: newPool(part),
		answers: newPeerPool(part / 2), overdraft: make(chan struct{}, 1),
	}
}

// peerPool is a pool whose holders wait for other nodes. One peer has at most a third of it,
// however much it asks for. So two that are slow or have stopped hold up nobody else.
type peerPool struct {
	all    pool
	byPeer sync.Map // of pool, by ident.Node
	// twoThirds lets a peer have that much, since one leader may be all that a node catches up from. Only one may then be slow.
	twoThirds bool
}

func newPeerPool(size int) *peerPool { return &peerPool{all: newPool(size)} }

func (p *peerPool) reserve(ctx context.Context, to ident.Node, amount int) (release func(), err error) {
	third := p.all.size / 3
	own, known := p.byPeer.Load(to)
	if !known {
		share := third
		if p.twoThirds {
			share *= 2
		}
		own, _ = p.byPeer.LoadOrStore(to, newPool(share))
	}
	releaseOwn, err := own.(pool).reserve(ctx, min(amount, third))
	if err != nil {
		return nil, err
	}
	releaseAll, err := p.all.reserve(ctx, min(amount, third))
	if err != nil {
		releaseOwn()
		return nil, err
	}
	return func() { releaseAll(); releaseOwn() }, nil
}

// smallApply is what a replica may use to apply an entry without asking. Most need no more.
const smallApply = 32 << 10

// applyRoom is the memory that one entry has for the rows that it changes. A tiny entry may change
// a large row, and learns that only halfway, when it can neither give up nor wait for a pool of which
// it holds a part. So what does not fit is overdrawn, by one entry at a time. The zero value has no limit.
type applyRoom struct {
	memory    *memory
	used      int // of smallApply
	reserved  int // of memory.read
	overdrawn bool
}

func (r *applyRoom) take(bytes int, wait bool) bool {
	switch {
	case r.memory == nil || r.overdrawn:
	case r.used+bytes <= smallApply:
		r.used += bytes
	case r.memory.read.free.TryAcquire(int64(bytes)):
		r.reserved += bytes
	case wait:
		r.memory.overdraft <- struct{}{}
		r.overdrawn = true
	default:
		select {
		case r.memory.overdraft <- struct{}{}:
			r.overdrawn = true
		default:
			return false
		}
	}
	return true
}

func (r *applyRoom) release() {
	if r.reserved > 0 {
		r.memory.read.free.Release(int64(r.reserved))
	}
	if r.overdrawn {
		<-r.memory.overdraft
	}
	*r = applyRoom{}
}

// pool is bytes that are waited for in turn.
type pool struct {
	size int
	free *semaphore.Weighted
}

func newPool(size int) pool { return pool{size, semaphore.NewWeighted(int64(size))} }

func (p pool) reserve(ctx context.Context, bytes int) (release func(), err error) {
	n := int64(min(bytes, p.size))
	if err := p.free.Acquire(ctx, n); err != nil {
		return nil, err
	}
	return func() { p.free.Release(n) }, nil
}
