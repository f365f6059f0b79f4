package replication

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// memory divides [Config.Memory] in five, between all that holds entries or rows.
//
// An entry may be larger than a pool, and then has it to itself. So the bound is that memory and
// two of the largest entries, with the copies that are made in passing, the rows that one entry changes, and three
// of the largest from each [peerPool], and the spare of the [fetchPool].
type memory struct {
	forWindows int // appends that leaders send unasked
	forTails   int // the logs' last entries
	tails      atomic.Int64

	// A holder of in may wait for read, here or on another node, and one of out for another
	// node's in. A holder of answers may wait for read and for the network, and is waited for by another node's in.
	// A holder of read may wait for overdraft, whose holder waits only for the disk. So there is no cycle.
	in   *fetchPool // fetched entries, and snapshots being received
	read pool       // entries read from the disk, to be applied or sent, and the rows that entries are changing

	// These two share a fifth.
	out     *peerPool // snapshots being sent
	answers *peerPool // to fetches, until they have been written to their connections

	overdraft chan struct{} // full while an entry is applied whose rows did not fit in read
}

func newMemory(bytes int) *memory {
	part := bytes / 5
	return &memory{
		forWindows: part, forTails: part, in: newFetchPool(part), out: newPeerPool(part / 2), read: newPool(part),
		answers: newPeerPool(part / 2), overdraft: make(chan struct{}, 1),
	}
}

// peerPool is a pool whose holders wait for other nodes. One peer has at most a third of it,
// however much it asks for. So two that are slow or have stopped hold up nobody else.
type peerPool struct {
	all    pool
	byPeer poolsByPeer
}

func newPeerPool(size int) *peerPool {
	return &peerPool{all: newPool(size), byPeer: poolsByPeer{size: size / 3}}
}

func (p *peerPool) reserve(ctx context.Context, to ident.Node, amount int) (release func(), err error) {
	amount = min(amount, p.byPeer.size)
	releaseOwn, err := p.byPeer.of(to).reserve(ctx, amount)
	if err != nil {
		return nil, err
	}
	releaseAll, err := p.all.reserve(ctx, amount)
	if err != nil {
		releaseOwn()
		return nil, err
	}
	return func() { releaseAll(); releaseOwn() }, nil
}

// fetchPool is a [peerPool] with a spare third, since one leader may be all that a node catches up from.
// Nobody waits for the spare, so a slow peer that has it still holds up nobody else.
type fetchPool struct {
	thirds *peerPool
	spare  pool
	// byPeer is where a peer's fetches queue, so that the next finds its third or the spare, whichever has come free.
	byPeer poolsByPeer
}

func newFetchPool(size int) *fetchPool {
	return &fetchPool{thirds: newPeerPool(size), spare: newPool(size / 3), byPeer: poolsByPeer{size: size / 3 * 2}}
}

func (p *fetchPool) reserve(ctx context.Context, from ident.Node, amount int) (release func(), err error) {
	amount = min(amount, p.spare.size)
	releaseOwn, err := p.byPeer.of(from).reserve(ctx, amount)
	if err != nil {
		return nil, err
	}
	if p.spare.free.TryAcquire(int64(amount)) {
		return func() { p.spare.free.Release(int64(amount)); releaseOwn() }, nil
	}
	releaseThird, err := p.thirds.reserve(ctx, from, amount)
	if err != nil {
		releaseOwn()
		return nil, err
	}
	return func() { releaseThird(); releaseOwn() }, nil
}

// poolsByPeer has a pool of one size for each peer.
type poolsByPeer struct {
	size  int
	pools sync.Map // by ident.Node
}

func (p *poolsByPeer) of(peer ident.Node) pool {
	own, known := p.pools.Load(peer)
	if !known {
		own, _ = p.pools.LoadOrStore(peer, newPool(p.size))
	}
	return own.(pool)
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
