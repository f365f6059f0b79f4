package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// work holds so much for a second, and returns how long it had to wait.
func work(t *testing.T, b *Budget, bytes int) time.Duration {
	c, began := b.Claim(nil), time.Now()
	if !c.WaitOrPass(t.Context(), Promised, bytes, bytes) || b.Used() > b.Limit() {
		t.Errorf("a claim has %d of its %d bytes, and all have %d", c.Bytes(), bytes, b.Used())
	}
	defer c.Release()
	waited := time.Since(began)
	time.Sleep(time.Second)
	return waited
}

func TestSmallClaimsWaitForOneRoundOfLargerOnesAtMost(t *testing.T) {
	for _, larger := range []int{20, 100, 250, 600, 5000} {
		synctest.Test(t, func(t *testing.T) {
			b := NewBudget(1000)
			var all sync.WaitGroup
			for range 300 {
				all.Go(func() { work(t, b, larger) })
			}
			time.Sleep(time.Second / 2)
			for range 20 {
				all.Go(func() {
					if waited := work(t, b, 10); waited > time.Second {
						t.Errorf("behind claims of %d, one of 10 waited %v", larger, waited)
					}
				})
			}
			if all.Wait(); b.Used() != 0 || b.passing.held.Load() != 0 || len(b.passing.waiting) != 0 {
				t.Errorf("%d bytes are left, %d of passers, and %d passers", b.Used(), b.passing.held.Load(), len(b.passing.waiting))
			}
		})
	}
}

func TestTheLargestClaimIsNotPassedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(1000)
		var all sync.WaitGroup
		for range 100 { // always enough to fill the budget, and never done at the same moment
			all.Go(func() {
				for range 20 {
					work(t, b, 30)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if waited := work(t, b, 5000); waited > 5*time.Second {
			t.Errorf("it waited %v", waited)
		}
		all.Wait()
	})
}

func TestAPasserThatGivesUpTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(1000)
		b.Force(1000)
		var all sync.WaitGroup
		all.Go(func() { work(t, b, 600) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if c := b.Claim(nil); c.WaitOrPass(ctx, Client, 10, 10) {
			t.Error("it has found room in a full budget")
		}
		b.Release(1000)
		if all.Wait(); b.Used() != 0 {
			t.Errorf("%d were not given back", b.Used())
		}
	})
}

func TestOneClaimAtATimePassesWithLessThanItGuessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(1000)
		b.Force(600)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var all sync.WaitGroup
		for range 10 {
			all.Go(func() {
				c := b.Claim(nil)
				c.WaitOrPass(ctx, Promised, 600, 10)
			})
		}
		if all.Wait(); b.Used() != 600+166 {
			t.Errorf("they have %d", b.Used()-600)
		}
	})
}
