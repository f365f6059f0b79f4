package admission

import (
	"context"
	"sync/atomic"
)

// Budget is a share of a node's memory.
//
// It keeps any one holder, such as a caller or an actor's mailbox, from taking all of it, by
// the dynamic threshold of switches' buffers (Choudhury and Hahne, 1998): a holder may
// grow only while it has less than is still free. So n greedy holders leave one part in
// n+1 to the modest ones, and no holder needs a limit of its own.
//
// Work that keeps its bytes for a while takes them through a [Claim].
//
// A nil Budget has no limit.
type Budget struct {
	limit int64
	used  atomic.Int64

	freed   broadcast
	waiting atomic.Int32 // claims in [Claim.Wait]
	// A claim waits to be the first of its class, and then of all. Go lets goroutines into a channel in order.
	firstOf [classes]chan struct{}
	first   chan struct{}
	passing passing
}

// NewBudget returns a budget of that many bytes.
func NewBudget(bytes int64) *Budget {
	b := &Budget{limit: bytes, first: make(chan struct{}, 1)}
	for class := range classes {
		b.firstOf[class] = make(chan struct{}, 1)
	}
	return b
}

// Limit is in bytes.
func (b *Budget) Limit() int64 { return b.limit }

// Largest is the most that one [Claim] counts for.
func (b *Budget) Largest() int { return int(b.limit / 4 * 3) }

// Used is what has been taken and not released.
func (b *Budget) Used() int64 { return b.used.Load() }

// Fits reports whether a holder of held bytes may have n more. The last quarter is for
// promised work whose holder has nothing yet, so that nobody can keep out all charges
// and timers. An empty budget takes anything, or a legal piece of work might never fit.
func (b *Budget) Fits(class Class, held, n int) bool { return b.fitsBeside(0, class, held, n) }

// fitsBeside counts so many more bytes as used.
func (b *Budget) fitsBeside(more int, class Class, held, n int) bool {
	if b == nil {
		return true
	}
	used := b.used.Load() + int64(more)
	free := b.limit - used - int64(n)
	if class != Promised || held > 0 {
		free -= b.limit / 4
	}
	return used == 0 || int64(held) <= free
}

// Take claims n bytes if they fit. Callers that race may together pass the limit a little.
func (b *Budget) Take(class Class, held, n int) bool {
	fits := b.Fits(class, held, n)
	if fits {
		b.Force(n)
	}
	return fits
}

// Force claims bytes that are in use already, so that other work is refused instead.
func (b *Budget) Force(n int) {
	if b != nil {
		b.used.Add(int64(n))
	}
}

// Release gives bytes back.
func (b *Budget) Release(n int) {
	if b == nil || n == 0 {
		return
	}
	b.used.Add(-int64(n))
	b.freed.notify()
}

// Await returns once room reports true, which it asks after each release. It reports
// false if ctx ends first. Whoever changes anything else that room looks at must call [Budget.Wake].
func (b *Budget) Await(ctx context.Context, room func() bool) bool { return b.await(ctx, nil, room) }

// Wake has those in [Budget.Await] look again.
func (b *Budget) Wake() { b.freed.notify() }

// await is Await that also asks when the other broadcast is notified.
func (b *Budget) await(ctx context.Context, other *broadcast, room func() bool) bool {
	for !room() {
		freed, rung := b.freed.listen(), other.listen()
		if room() { // a release before that has told nobody
			break
		}
		select {
		case <-freed:
		case <-rung:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
