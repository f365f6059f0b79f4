package sandbox

import (
	"context"
	"errors"
	"net"
	"sync"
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

// One caller tests an idle child, which is quick or slow to start, and another waits for its turn to do so.
func TestTheTestOfAnIdleChildOutlastsNoCaller(t *testing.T) {
	for _, startUp := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(func() (Process, error) {
				near, far := net.Pipe()
				time.AfterFunc(startUp, func() { Serve(far, program, nil) })
				return pipeProcess{near}, nil
			})
			defer pool.Close()
			var all sync.WaitGroup
			for _, limit := range []time.Duration{300 * time.Millisecond, 100 * time.Millisecond} {
				all.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					began := time.Now()
					if err := pool.checkSound(ctx); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != limit {
						t.Errorf("given %v, it says %v after %v", limit, err, time.Since(began))
					}
				})
				synctest.Wait()
			}
			all.Wait()
			if pool.sound {
				t.Error("a test that was cut short has passed")
			}
			if err := pool.checkSound(t.Context()); err != nil || !pool.sound {
				t.Errorf("the child does not pass for a caller that waits: %v", err)
			}
			time.Sleep(startUp)
		})
	}
}
