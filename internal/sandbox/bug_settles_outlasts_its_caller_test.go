package sandbox

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A caller waits to see whether its child lasts, which is quick or slow to start.
func TestBugSettlesOutlastsItsCaller(t *testing.T) {
	for _, startUp := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(func() (Process, error) {
				near, far := net.Pipe()
				time.AfterFunc(startUp, func() { Serve(far, program, nil) })
				return pipeProcess{near}, nil
			})
			defer pool.Close()
			call := handler("echo")
			call.Linger = true
			for _, limit := range []time.Duration{300 * time.Millisecond, 100 * time.Millisecond} {
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				began := time.Now()
				if err := pool.Run(ctx, call, time.Minute); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != limit {
					t.Errorf("given %v, it says %v after %v", limit, err, time.Since(began))
				}
				cancel()
			}
			if err := pool.Run(t.Context(), call, time.Minute); err != nil {
				t.Errorf("the child does not settle for a caller that waits: %v", err)
			}
			time.Sleep(startUp)
		})
	}
}
