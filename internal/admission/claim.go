package admission

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"
)

// CallerShare is how many times what is still free a caller may hold of a budget. So one
// that is alone gets three quarters, and n greedy ones leave one part in 3n+1.
const CallerShare = 3

// Holder adds up claims that count together under a budget's dynamic threshold. They may be on several budgets.
type Holder struct {
	// Share is how many times what is still free it may hold; [CallerShare] if zero.
	Share  float64
	held   atomic.Int64
	shrunk broadcast
}

func (h *Holder) onShrink() *broadcast {
	if h == nil {
		return nil
	}
	return &h.shrunk
}

// Held is the sum of its claims.
func (h *Holder) Held() int64 { return h.held.Load() }

// Weight is what must stay free for the holder to grow.
func (h *Holder) Weight() int { return h.weightWith(0) }

func (h *Holder) weightWith(more int) int {
	if h == nil {
		return 0
	}
	return int(float64(h.held.Load()+int64(more)) / cmp.Or(h.Share, CallerShare))
}

func (h *Holder) add(n int) {
	if h != nil && n != 0 {
		if h.held.Add(int64(n)); n < 0 {
			h.shrunk.notify()
		}
	}
}

// Claim is the bytes that one piece of work has of a budget. It is for one goroutine at
// a time. The zero Claim has no limit.
//
// Legal work must fit however large it is, and although small work never lets the budget
// be empty. So one piece counts for at most three quarters of the budget, which still
// keeps a second from fitting beside it.
type Claim struct {
	budget *Budget
	holder *Holder
	bytes  int
	passed bool // it has passed the line, and counts towards [passing.held]
}

// Claim returns an empty claim. The holder may be nil.
func (b *Budget) Claim(h *Holder) Claim { return Claim{budget: b, holder: h} }

// Of reports whether the claim is on b.
func (c *Claim) Of(b *Budget) bool { return c.budget == b }

// Bytes is what the claim has.
func (c *Claim) Bytes() int { return c.bytes }

// Grow claims n bytes more, if they fit and no other claim is waiting for room.
func (c *Claim) Grow(n int) bool {
	return c.budget == nil || c.budget.waiting.Load() == 0 && c.take(n)
}

// GrowTo is [Claim.Grow] for a piece of n bytes in all.
func (c *Claim) GrowTo(n int) bool {
	n = c.counted(n) - c.bytes
	return n <= 0 || c.Grow(n)
}

// Wait is [Claim.Grow] for work that would rather wait. Each class is served in order, so that large
// work is not passed for ever, and the classes take turns. It reports false if ctx ends first.
// Background claims get no turns of their own: they join the line of promised work, one at a time.
//
// The caller must hold nothing that others have to have before they release their claims.
func (c *Claim) Wait(ctx context.Context, class Class, n int) bool {
	return c.wait(ctx, class, n, math.MaxInt)
}

// WaitOrPass is [Claim.Wait] for an empty claim that may also go ahead of larger ones: see [passing].
// Its holder must take no more while it waits.
//
// The work is sure to need only so much of n, and the rest is a guess. If the guess is too large
// to pass with, the claim may be given less than n, but only one such claim at a time.
func (c *Claim) WaitOrPass(ctx context.Context, class Class, n, sure int) bool {
	return c.wait(ctx, class, n, sure)
}

func (c *Claim) wait(ctx context.Context, class Class, n, sure int) bool {
	if c.Grow(n) {
		return true
	}
	// While its holder has so much that not even an empty budget would do, it keeps nobody waiting behind it.
	b := c.budget
	if !b.await(ctx, c.holder.onShrink(), func() bool { return int64(c.counted(n)+c.holder.Weight()) <= b.limit }) {
		return false
	}
	b.waiting.Add(1)
	defer b.waiting.Add(-1)
	var p *passer
	var passed <-chan struct{}
	if spare := int(b.spare()); sure <= spare {
		bytes := n
		if n > spare {
			bytes = max(sure, spare/3*2)
		}
		p = b.passing.join(c, bytes, sure)
		passed = p.passed
		b.Wake() // the first in line, who lets it by
	}
	lines := []chan struct{}{b.firstOf[class], b.first}
	if class == Background {
		lines = slices.Insert(lines, 1, b.firstOf[Promised])
	}
	for _, line := range lines {
		select {
		case line <- struct{}{}:
			defer func() { <-line }()
		case <-passed:
			return true
		case <-ctx.Done():
			return b.passing.leave(p)
		}
	}
	return b.passing.leave(p) || b.await(ctx, c.holder.onShrink(), func() bool {
		b.letPass()
		return c.take(n)
	})
}

// Set makes the claim n bytes, whether they fit or not. It is for a size that is known
// only once the memory is in use, and has other work wait or be refused instead.
func (c *Claim) Set(n int) {
	if n = c.counted(n) - c.bytes; n > 0 {
		c.budget.Force(n)
	}
	if c.note(n); n < 0 {
		c.budget.Release(-n)
	}
}

// Release gives everything back. The claim may be used again.
func (c *Claim) Release() { c.Set(0) }

func (c *Claim) take(n int) bool { return c.takeLeaving(n, c.holder.Weight()) }

func (c *Claim) takeLeaving(n, free int) bool {
	b, n := c.budget, c.counted(n)
	for {
		used := b.used.Load()
		if int64(n+free) > b.limit-used {
			return false
		} else if b.used.CompareAndSwap(used, used+int64(n)) {
			c.note(n)
			return true
		}
	}
}

func (c *Claim) note(n int) {
	if c.passed {
		c.budget.passing.held.Add(int64(n))
		c.passed = c.bytes+n > 0
	}
	c.bytes += n
	c.holder.add(n)
}

func (c *Claim) counted(n int) int {
	if c.budget == nil {
		return 0
	}
	return min(n, c.budget.Largest())
}

// Accounts keeps an A, such as a [Holder], for each key. It is for a few keys that seldom
// change, such as the names of tokens, and forgets none. The zero value is ready.
type Accounts[K comparable, A any] struct {
	all atomic.Pointer[map[K]*A] // replaced whole
}

// All yields the accounts, in no order.
func (as *Accounts[K, A]) All() iter.Seq[*A] {
	var all map[K]*A
	if latest := as.all.Load(); latest != nil {
		all = *latest
	}
	return maps.Values(all)
}

// Of returns a key's account, which begins as the zero A.
func (as *Accounts[K, A]) Of(key K) *A {
	for {
		old := as.all.Load()
		if old != nil {
			if a := (*old)[key]; a != nil {
				return a
			}
		}
		grown := map[K]*A{key: new(A)}
		if old != nil {
			maps.Copy(grown, *old)
		}
		as.all.CompareAndSwap(old, &grown)
	}
}
