package replication

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// memory divides [Config.Memory] in five, between all that holds entries or rows.
//
// An entry may be larger than a pool, and then has it to itself. So the bound is that
// memory and three of the largest entries, with the copies that are made in passing.
type memory struct {
	forWindows int // appends that leaders send unasked
	forTails   int // the logs' last entries
	tails      atomic.Int64

	// A holder of in may wait for read, here or on another node, and one of out for another
	// node's in. A holder of read waits for nothing. So there is no cycle.
	in   pool // fetched entries, and snapshots being received
	out  pool // snapshots being sent
	read pool // entries read from the disk, to be applied or sent
}

func newMemory(bytes int) *memory {
	part := bytes / 5
	return &memory{forWindows: part, forTails: part, in: newPool(part), out: newPool(part), read: newPool(part)}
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
