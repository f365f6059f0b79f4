package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// window bounds the operations that are unanswered.
type window struct {
	places chan struct{}
	used   atomic.Int64 // unlike len(places), reading this shows what was done before a release
}

func newWindow(size int) *window { return &window{places: make(chan struct{}, size)} }

// acquire takes a place, unless the deadline comes first.
func (w *window) acquire(ctx context.Context, deadline time.Time) bool {
	left := time.Until(deadline)
	if left <= 0 || ctx.Err() != nil {
		return false
	}
	select {
	case w.places <- struct{}{}: // the usual case needs no timer
	default:
		select {
		case w.places <- struct{}{}:
		case <-time.After(left):
			return false
		case <-ctx.Done():
			return false
		}
	}
	w.used.Add(1)
	return true
}

// tryAcquire takes a place if one is free.
func (w *window) tryAcquire() bool {
	select {
	case w.places <- struct{}{}:
		w.used.Add(1)
		return true
	default:
		return false
	}
}

func (w *window) release() {
	<-w.places
	w.used.Add(-1)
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
