package host

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// windowPerCore is about what a core delivers in 25 ms, which is enough to keep it busy across a commit.
const windowPerCore = 2 * batchMail

// mailWindow bounds the time that one kind's deliveries take from others, as [credit] bounds their memory. What is under way
// stands before the commit, where every other turn waits behind it. What the window holds back delays only its own kind.
//
// A delivery counts for [quickDelivery] at most. So slow receivers and silent nodes cannot shut the window.
type mailWindow struct{ places *semaphore.Weighted }

func newMailWindow() mailWindow {
	return mailWindow{semaphore.NewWeighted(int64(windowPerCore * runtime.GOMAXPROCS(0)))}
}

// enter waits until there are places for a batch of at most [batchMail], or until quit ends.
func (w mailWindow) enter(quit context.Context, batch []*delivery) {
	if w.places.Acquire(quit, int64(len(batch))) != nil {
		return
	}
	var held atomic.Int64
	held.Store(int64(len(batch)))
	overdue := time.AfterFunc(quickDelivery, func() { w.places.Release(max(held.Swap(0), 0)) })
	now := time.Now()
	for _, d := range batch {
		settle := d.Done
		d.began, d.Done = now, func(receipt Receipt) {
			if left := held.Add(-1); left >= 0 {
				if w.places.Release(1); left == 0 {
					overdue.Stop()
				}
			}
			settle(receipt)
		}
	}
}
