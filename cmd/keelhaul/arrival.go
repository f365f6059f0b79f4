package main

import (
	"context"
	"io"
	"time"
)

// arrival tells a node that is silent from one whose answer is large for the link.
type arrival struct {
	beginBy  time.Time       // if zero, the context's deadline or else the time-out
	arriving chan<- struct{} // if set, is told of each part of the answer
}

// limit ends a request whose answer does not begin in time, or pauses for the time-out. Call arrived for each part of it.
func (a arrival) limit(ctx context.Context, timeout time.Duration) (_ context.Context, arrived, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	_, hasDeadline := ctx.Deadline()
	wait := timeout
	if !a.beginBy.IsZero() {
		wait = time.Until(a.beginBy)
	} else if hasDeadline {
		return ctx, func() {}, func() { cancel(nil) }
	}
	silence := time.AfterFunc(wait, func() { cancel(context.DeadlineExceeded) })
	arrived = func() {
		silence.Reset(timeout)
		select {
		case a.arriving <- struct{}{}:
		default:
		}
	}
	return ctx, arrived, func() { silence.Stop(); cancel(nil) }
}

type watchedBody struct {
	io.ReadCloser
	arrived func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	// A read of a chunked body returns only once it is full, or its chunk has ended.
	n, err := b.ReadCloser.Read(p[:min(len(p), 4<<10)])
	if n > 0 {
		b.arrived()
	}
	return n, err
}
