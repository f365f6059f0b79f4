package quarantine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A Series makes one call after another as [Quarantine.Await] would, with one goroutine and one timer
// for them all. Those cost more than it does to show a small state.
type Series struct {
	q       *Quarantine
	timeout time.Duration // of each call
	overrun *time.Timer   // runs only while a call does
	latest  atomic.Pointer[Call]
}

// AwaitSeries has work make a series of calls, on another goroutine, and returns its error. If a call
// overruns, or ends that goroutine, it returns that call and why, without waiting for work.
func (q *Quarantine) AwaitSeries(timeout time.Duration, work func(*Series) error) (unfinished *Call, _ error) {
	s := &Series{q: q, timeout: timeout, overrun: time.NewTimer(timeout)}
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
		return c, q.giveUp(c, ended, timeout)
	case <-ended:
	}
	if !returned {
		return s.latest.Load(), sandbox.ErrGoexit
	}
	return nil, err
}

// Run makes a call if it may run. After an error nobody may be waiting for the work, which must return and touch nothing more.
func (s *Series) Run(ctx context.Context, c *Call) (sandbox.Return, error) {
	if err := s.q.Vet(ctx, c, s.timeout); err != nil {
		return sandbox.Return{}, err
	}
	note := s.q.Note(c)
	defer note.End()
	s.latest.Store(c)
	s.overrun.Reset(s.timeout)
	r, err := note.Run(ctx)
	if !s.overrun.Stop() {
		return sandbox.Return{}, errOverran(s.timeout)
	}
	return r, err
}

// giveUp counts a call as abandoned until it has returned.
func (q *Quarantine) giveUp(c *Call, returned <-chan struct{}, timeout time.Duration) error {
	q.Abandon(c, +1)
	go func() {
		<-returned
		q.Abandon(c, -1)
	}()
	return errOverran(timeout)
}

func errOverran(timeout time.Duration) error {
	return sandbox.Failuref(sandbox.Overran, "it ran for more than %v", timeout)
}
