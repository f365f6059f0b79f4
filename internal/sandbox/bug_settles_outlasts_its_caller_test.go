package sandbox

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// One caller tests an idle child, which is quick or slow to start, and another waits for its turn to do so.
func TestBugSettlesOutlastsItsCaller(t *testing.T) {
	for _, startUp := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(func() (Process, error) {
				near, far := net.Pipe()
				time.AfterFunc(startUp, func() { Serve(far, program, nil) })
				return pipeProcess{near}, nil
			})
			defer pool.Close()
			if _, err := pool.Run(t.Context(), handler("echo"), time.Minute); err != nil {
				t.Fatal(err)
			}
			var all sync.WaitGroup
			for _, limit := range []time.Duration{300 * time.Millisecond, 100 * time.Millisecond} {
				all.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					began := time.Now()
					if settled := pool.Settles(ctx); settled || time.Since(began) != limit {
						t.Errorf("given %v, it says %v after %v", limit, settled, time.Since(began))
					}
				})
				synctest.Wait()
			}
			all.Wait()
			if pool.sound {
				t.Error("a test that was cut short has passed")
			}
			if !pool.Settles(t.Context()) {
				t.Error("the child does not settle for a caller that waits")
			}
			time.Sleep(startUp)
		})
	}
}
