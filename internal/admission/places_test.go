package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPlacesKeepTheirLimitAndLoseNone(t *testing.T) {
	const limit = 3
	var (
		p      = NewPlaces(limit)
		inside atomic.Int32
		all    sync.WaitGroup
	)
	for i := range 40 {
		all.Go(func() {
			for range 500 {
				var giveUp <-chan time.Time
				if i%2 == 0 {
					giveUp = time.After(time.Duration(i) * time.Microsecond)
				}
				if !p.Take(giveUp) {
					continue
				}
				if n := inside.Add(1); n > limit {
					t.Errorf("%d have places", n)
				}
				runtime.Gosched()
				inside.Add(-1)
				p.Release()
			}
		})
	}
	all.Wait()
	if _, line := p.Delay(); line || p.taken.Load() != 0 || p.waiting.Load() != 0 {
		t.Errorf("%d places are taken, and %d wait", p.taken.Load(), p.waiting.Load())
	}
}

func TestOneThatRunsPassesTheLineOnlyOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that the waiter runs only when this goroutine waits
	synctest.Test(t, func(t *testing.T) {
		p, served := NewPlaces(1), make(chan struct{})
		p.Take(nil)
		go func() {
			p.Take(nil)
			close(served)
		}()
		time.Sleep(time.Second)
		if p.Release(); !p.TryTake() {
			t.Fatal("the place was kept for one that is asleep")
		}
		time.Sleep(time.Second)
		if waited, line := p.Delay(); !line || waited != 2*time.Second {
			t.Errorf("the first in line has waited for %v", waited)
		}
		if p.Release(); p.TryTake() {
			t.Fatal("the waiter was passed again")
		}
		<-served
	})
}
