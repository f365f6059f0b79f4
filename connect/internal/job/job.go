// Package job keeps sources and sinks running, and tells how they are.
//
// There is one way to deal with a failure: the job ends, and begins again from the place that it last saved. So
// what follows a lost connection is what follows a crash, and both are tested at once.
package job

import (
	"context"
	"time"
)

const firstPause, longestPause = 250 * time.Millisecond, 5 * time.Second

// Run does a job's work until ctx ends or something fails. It calls [Status.Started] once it has all that it needs.
type Run func(ctx context.Context, status *Status) error

// Keep runs a job again and again, until ctx ends.
func Keep(ctx context.Context, status *Status, run Run) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := run(ctx, status)
		if ctx.Err() != nil {
			return
		}
		if status.Report(whole, err); time.Since(began) > longestPause {
			pause = firstPause
		}
		if !Sleep(ctx, pause) {
			return
		}
	}
}

// Sleep reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
