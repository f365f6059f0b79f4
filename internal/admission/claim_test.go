package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestGreedyHoldersLeaveRoomForAModestOne(t *testing.T) {
	b := NewBudget(1600)
	var got []int
	for range 2 {
		c := b.Claim(new(Holder))
		for c.Grow(1) {
		}
		got = append(got, c.Bytes())
	}
	if modest := b.Claim(new(Holder)); !slices.Equal(got, []int{1200, 300}) || !modest.Grow(100) || modest.Grow(1) {
		t.Errorf("the greedy got %v, and the modest %d", got, modest.Bytes())
	}
}

func TestOneOversizedClaimFitsBesideSmallOnes(t *testing.T) {
	b := NewBudget(100)
	small, first, second := b.Claim(nil), b.Claim(nil), b.Claim(nil)
	if !small.Grow(10) || !first.GrowTo(500) || !first.GrowTo(600) || second.Grow(500) || !small.Grow(10) {
		t.Errorf("they have %d, %d and %d", small.Bytes(), first.Bytes(), second.Bytes())
	}
	small.Release()
	if first.Release(); b.Used() != 0 {
		t.Errorf("%d were not given back", b.Used())
	}
}

func TestClaimsWaitInOrderAndAreNotPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(100)
		held, served := b.Claim(nil), make(chan int, 3)
		held.Grow(50)
		for i, w := range []struct {
			bytes    int
			patience time.Duration
		}{{70, time.Second}, {60, time.Hour}, {45, time.Hour}} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), w.patience)
				defer cancel()
				if c := b.Claim(nil); c.Wait(ctx, Client, w.bytes) {
					served <- i
					c.Release()
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute) // the first gives up
		if late := b.Claim(nil); late.Grow(1) || len(served) > 0 {
			t.Error("a claim that would fit has passed one that waits")
		}
		held.Release()
		if order := []int{<-served, <-served}; !slices.Equal(order, []int{1, 2}) {
			t.Errorf("served %v", order)
		}
	})
}

func TestClientDoesNotWaitBehindAllPromisedWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(100)
		work := func(class Class) {
			c := b.Claim(nil)
			c.Wait(t.Context(), class, 70)
			time.Sleep(time.Second)
			c.Release()
		}
		for range 100 {
			go work(Promised)
		}
		synctest.Wait()
		began := time.Now()
		if work(Client); time.Since(began) > 3*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		time.Sleep(time.Hour)
	})
}
