package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Claims of all sizes pass, give up, grow and shrink at the same moments. A wait that
// nothing wakes ends the bubble as a deadlock, and whatever is not given back is counted.
func TestPassingLeaksNothingAndStrandsNobody(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			b := NewBudget(1000)
			holders := make([]Holder, 24)
			var all sync.WaitGroup
			for i := range holders {
				all.Go(func() {
					random := rand.New(rand.NewPCG(seed, uint64(i)))
					for range 20 {
						claimAtRandom(t, b, &holders[i], random, &all)
					}
				})
			}
			if all.Wait(); b.Used() != 0 || b.waiting.Load() != 0 || b.passing.held.Load() != 0 || len(b.passing.waiting) != 0 {
				t.Errorf("seed %d left %d bytes, %d waiters, %d bytes of passers and %d passers", seed, b.Used(), b.waiting.Load(), b.passing.held.Load(), len(b.passing.waiting))
			}
			for i := range holders {
				if held := holders[i].Held(); held != 0 {
					t.Errorf("seed %d left a holder with %d bytes", seed, held)
				}
			}
		})
	}
}

// claimAtRandom may return while its claim is still held, as a turn does before it is saved.
func claimAtRandom(t *testing.T, b *Budget, h *Holder, random *rand.Rand, all *sync.WaitGroup) {
	sizes := []int{0, 1, 10, 166, 167, 250, 251, 600, 750, 5000}
	size := func() int { return sizes[random.IntN(len(sizes))] }
	pause := func() time.Duration { return time.Duration(random.IntN(3)) * time.Second }
	ctx := t.Context()
	if random.IntN(3) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, pause())
		defer cancel()
	}
	c, n := b.Claim(h), size()
	sure := min(n, size())
	if !c.WaitOrPass(ctx, Class(random.IntN(int(classes))), n, sure) {
		if c.Bytes() != 0 || ctx.Err() == nil {
			t.Errorf("a claim gave up with %d bytes, and the error %v", c.Bytes(), ctx.Err())
		}
		return
	}
	if c.Bytes() < min(sure, b.Largest()) || c.Bytes() > n {
		t.Errorf("a claim of %d bytes, sure of %d, has %d", n, sure, c.Bytes())
	}
	switch random.IntN(4) {
	case 0:
		c.Set(size())
	case 1:
		c.GrowTo(size())
	}
	held := pause()
	all.Go(func() {
		time.Sleep(held)
		c.Release()
	})
}
