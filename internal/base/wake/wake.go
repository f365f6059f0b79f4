// Package wake has the two simplest ways for a sleeping goroutine to go on:
// because another has work for it, or because its time has come.
package wake

import (
	"context"
	"time"
)

// Up wakes the goroutine that receives from c, which must have a capacity of one.
// It never blocks. Calls that come while that goroutine is busy count as one, so
// it must look at everything that may have changed.
func Up(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// After sleeps for d. It reports false if ctx ended first.
func After(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
