package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// window bounds the operations that are unanswered.
type window struct {
	size  int64
	used  atomic.Int64
	freed chan struct{} // told when a full window gets a place. Each waiter that it wakes tells the next.
}

func newWindow(size int) *window { return &window{size: int64(size), freed: make(chan struct{}, 1)} }

// acquire takes a place, unless the deadline comes first.
func (w *window) acquire(ctx context.Context, deadline time.Time) bool {
	left := time.Until(deadline)
	if left <= 0 || ctx.Err() != nil {
		return false
	} else if w.tryAcquire() { // the usual case needs no timer
		return true
	}
	defer wake.Up(w.freed)
	for late := time.After(left); !w.tryAcquire(); {
		select {
		case <-w.freed:
		case <-late:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// tryAcquire takes a place if one is free.
func (w *window) tryAcquire() bool {
	for used := w.used.Load(); used < w.size; used = w.used.Load() {
		if w.used.CompareAndSwap(used, used+1) {
			return true
		}
	}
	return false
}

func (w *window) release() {
	if w.used.Add(-1) == w.size-1 {
		wake.Up(w.freed)
	}
}

// drain waits for the window to empty, for as long as it keeps shrinking within
// patience. It returns the number of operations left.
func (w *window) drain(ctx context.Context, patience time.Duration) int64 {
	left, since := w.used.Load(), time.Now()
	for left > 0 && time.Since(since) < patience && wake.After(ctx, 10*time.Millisecond) {
		if now := w.used.Load(); now < left {
			left, since = now, time.Now()
		}
	}
	return left
}
