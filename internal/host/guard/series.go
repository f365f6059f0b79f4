package guard

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// A Series makes one call after another as [Guard.Await] would, with one goroutine and one timer
// for them all. Those cost more than it does to show a small state.
type Series struct {
	guard   *Guard
	timeout time.Duration // of each call
	overrun *time.Timer   // runs only while a call does
	latest  atomic.Pointer[invoke.Call]
}

// AwaitSeries has work make a series of calls, on another goroutine, and returns its error. If a call
// overruns, or ends that goroutine, it returns that call and why, without waiting for work.
func (g *Guard) AwaitSeries(timeout time.Duration, work func(*Series) error) (unfinished *invoke.Call, _ error) {
	s := &Series{guard: g, timeout: timeout, overrun: time.NewTimer(timeout)}
	s.overrun.Stop()
	var err error
	ended, returned := make(chan struct{}), false
	go func() {
		defer close(ended)
		err = work(s)
		returned = true
	}()
	select {
	case <-s.overrun.C:
		c := s.latest.Load()
		return c, g.giveUp(c, ended, timeout)
	case <-ended:
	}
	if !returned {
		return s.latest.Load(), invoke.ErrGoexit
	}
	return nil, err
}

// Run makes a call wherever it must run. After an error nobody may be waiting for the work, which must return and touch nothing more.
func (s *Series) Run(ctx context.Context, c *invoke.Call) (invoke.Return, error) {
	if r, err := s.guard.Divert(ctx, c, s.timeout); err != ErrHere {
		return r, err
	}
	s.latest.Store(c)
	s.overrun.Reset(s.timeout)
	r, err := s.guard.Run(ctx, c)
	if !s.overrun.Stop() {
		return invoke.Return{}, errOverran(s.timeout)
	}
	return r, err
}

// giveUp counts a call as abandoned until it has returned.
func (g *Guard) giveUp(c *invoke.Call, returned <-chan struct{}, timeout time.Duration) error {
	g.Abandon(c, +1)
	go func() {
		<-returned
		g.Abandon(c, -1)
	}()
	return errOverran(timeout)
}

func errOverran(timeout time.Duration) error {
	return invoke.Failuref(invoke.Overran, "it ran for more than %v", timeout)
}
