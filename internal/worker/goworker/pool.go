// Package goworker runs a Go program's code in workers: child processes of the same executable, which keep nothing
// between calls. There a stack overflow, a runaway allocation or os.Exit is one more way for a call to fail, and an
// endless loop can be ended. Package guard decides which calls need that.
//
// Unlike a worker in Python, one in Go makes many calls at once, as the node does. So a slow call holds up no other,
// and the culprit of a crash has to be searched for.
//
//	pool.go     which worker gets a call, and that search
//	group.go    the workers in which calls are repeated
//	child.go    the node's side of one worker, with limit.go
//	serve.go    the worker's side, with rows.go and place.go
//	wire.go     what passes between them
//	process.go  a worker as a process of this machine
package goworker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

const (
	// maxRepeating workers at a time repeat calls after a crash. Any of them may use all the memory that it is allowed.
	maxRepeating = 2
	// settleTime is how long a worker must last with no call, for its end to be a call's doing.
	settleTime = time.Second
	// maxKills is how often in a row a call's worker must be singled out by SIGKILL, for that to be its doing.
	// killPause follows each, and lets whoever kills all workers get to the idle one.
	maxKills, killPause = 4, 250 * time.Millisecond
	// keepIdle spares a trickle of calls the start of a process each.
	keepIdle = 10 * time.Minute
	// startPause follows a worker that has failed to start. Meanwhile no other is tried.
	startPause = 10 * time.Second
	// maxInterrupted bounds [Pool.interrupted], since some calls never have another attempt.
	maxInterrupted = 1 << 16
)

// Pool makes calls in workers, and finds out which call ends one.
//
// Calls share one worker. If that dies, those that were in it are repeated in ever smaller groups, and only one that
// ends a worker of its own has crashed. The same goes for calls that overrun in a worker that one of them has seized up.
//
// A handler may be repeated at once, since its run has no effect until the node saves it. A provider's request may
// have left. So its attempt is interrupted, and the search goes on with the call's next.
type Pool struct {
	// Crashed, if it is set before the first call, is told when a shared worker has ended by itself. That may be no
	// one call's doing: it may take two at once, or come from a goroutine that one has left behind.
	Crashed func()

	launch    Launch
	repeating chan struct{}
	sorting   chan struct{} // as many places again, for the groups of [split.byCode]
	watching  chan struct{} // a place for each idle worker of runWatched

	testing chan struct{} // held for the test of an idle worker, and guards sound
	sound   bool          // one has passed it

	mu          sync.Mutex
	shared      *sharedChild      // nil if there is none that takes calls
	interrupted map[string]*split // where the next attempt of a provider's call goes, by its key
	startErr    error             // of the last worker that has failed to start
	startFailed time.Time
	slowToFail  bool // calls have waited long for a worker that never started, so none waits for the next
	closed      bool
}

type sharedChild struct {
	*child
	users  int
	killed bool // by the pool
	idle   *time.Timer
	split  split
	known  split // for the calls that have crashed before, and so need no sorting
}

// NewPool starts no process until it is used.
func NewPool(launch Launch) *Pool {
	return &Pool{
		launch: launch, repeating: make(chan struct{}, maxRepeating), watching: make(chan struct{}, maxRepeating),
		sorting: make(chan struct{}, maxRepeating), testing: make(chan struct{}, 1), interrupted: map[string]*split{},
	}
}

// Run is [invoke.Program.Run] in a worker. It may also fail with [ErrUnavailable], or with ctx's error.
func (p *Pool) Run(ctx context.Context, call *invoke.Call, timeout time.Duration) (invoke.Return, error) {
	t := &trip{call: call, timeout: timeout}
	if call.Role == invoke.Provider {
		return t.outcome(p.attempt(ctx, t))
	}
	next, err := p.runShared(ctx, t)
	for next != nil {
		next, err = p.runInGroup(ctx, next, t)
	}
	if wasKilled(err) {
		err = p.runWatched(ctx, t)
	}
	if invoke.Is(err, invoke.Crashed) {
		err = cmp.Or(p.checkSound(), err)
	}
	return t.outcome(err)
}

// attempt runs a provider once. An interrupted attempt is not counted, so each must take the search a step further.
// A call that loses a worker of its own has come to the end of that, and has failed even if it has not crashed.
func (p *Pool) attempt(ctx context.Context, t *trip) (err error) {
	p.mu.Lock()
	next := p.interrupted[t.call.Key]
	delete(p.interrupted, t.call.Key)
	p.mu.Unlock()
	if next == nil && t.call.Crashed {
		next = new(split)
	}
	if next == nil {
		next, err = p.runShared(ctx, t)
	} else {
		next, err = p.runInGroup(ctx, next, t)
	}
	switch {
	case next != nil && !(t.alone && wasKilled(err)):
		err = errInterrupted
	case wasKilled(err):
		next, err = new(split), errLostWorker // it stays apart, in case it is the cause
	case invoke.Is(err, invoke.Crashed) && p.checkSound() != nil:
		err = errLostWorker
	}
	if next != nil {
		p.mu.Lock()
		if len(p.interrupted) == maxInterrupted {
			clear(p.interrupted)
		}
		p.interrupted[t.call.Key] = next
		p.mu.Unlock()
	}
	return err
}

var (
	errInterrupted = invoke.Failuref(invoke.Interrupted, "%v", app.ErrInterrupted)
	errLostWorker  = invoke.Failuref(invoke.Failed, "its worker was killed or has ended, with no other call in it")
)

// runShared returns where the call is to be repeated, unless err is its own outcome.
func (p *Pool) runShared(ctx context.Context, t *trip) (next *split, err error) {
	s, err := p.join()
	if err != nil {
		return nil, err
	}
	err = s.run(ctx, t)
	p.leave(s, invoke.Is(err, invoke.Overran))
	if s.spoiled(err) {
		if t.call.Crashed {
			return &s.known, err
		}
		return &s.split, err
	}
	return nil, err
}

// runInGroup is runShared for a call whose last worker has ended, or seized up.
func (p *Pool) runInGroup(ctx context.Context, from *split, t *trip) (next *split, err error) {
	g := p.enlist(from, t.call.Code)
	err = g.run(ctx, t)
	alone := p.discharge(g)
	if !alone && (invoke.Is(err, invoke.Crashed) || invoke.Is(err, invoke.Overran) && g.child.spoiled(err)) {
		return &g.split, err
	}
	return nil, err
}

func wasKilled(err error) bool {
	f, ok := err.(*invoke.Failure)
	return ok && f.Killed
}

// runWatched repeats a call whose own worker was killed. That may be the kernel's answer to the call's
// hunger, or anybody's doing. So each repeat has an idle worker beside it, and the call has crashed only
// if its worker is killed again and again while that one is spared.
func (p *Pool) runWatched(ctx context.Context, t *trip) error {
	for strikes := 0; ; {
		select {
		case p.watching <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		idle, err := start(p.launch)
		if err != nil {
			<-p.watching
			return err
		}
		_, err = p.runInGroup(ctx, new(split), t)
		if wasKilled(err) && !wake.After(ctx, killPause) {
			err = ctx.Err()
		}
		spared := !closed(idle.ended) || !idle.exit.Killed
		idle.process.Kill()
		<-p.watching
		switch {
		case !wasKilled(err), spared && strikes == maxKills-1:
			return err
		case spared:
			strikes++
		default:
			strikes = 0
		}
	}
}

// checkSound fails if a worker ends with no call in it, as it does when the program's set-up
// goes on in the background to open a port that the node has.
func (p *Pool) checkSound() error {
	p.testing <- struct{}{}
	defer func() { <-p.testing }()
	if p.sound {
		return nil
	}
	idle, err := start(p.launch)
	if err != nil {
		return err
	}
	defer idle.process.Kill()
	select {
	case <-idle.ready:
	case <-idle.ended:
	}
	select {
	case <-time.After(settleTime):
		p.sound = true
		return nil
	case <-idle.ended:
		return p.failToStart(fmt.Errorf("%w: with no call in it, %s", ErrUnavailable, idle.exit.ForLog))
	}
}

func (p *Pool) failToStart(err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.startErr, p.startFailed = err, time.Now()
	return err
}

var errClosed = errors.New("the node is stopping")

func (p *Pool) join() (*sharedChild, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == nil || closed(p.shared.ended) {
		if p.closed {
			return nil, errClosed
		} else if p.startErr != nil && time.Since(p.startFailed) < startPause {
			return nil, p.startErr
		}
		c, err := start(p.launch)
		if err != nil {
			p.startErr, p.startFailed = err, time.Now()
			return nil, err
		}
		s := &sharedChild{child: c, split: split{byCode: map[invoke.Code]int{}}}
		s.idle = time.AfterFunc(keepIdle, func() { p.retireIfIdle(s) })
		p.shared = s
		go p.watch(s)
	}
	if p.slowToFail && !closed(p.shared.ready) {
		return nil, p.startErr
	}
	p.slowToFail = false
	p.shared.users++
	return p.shared, nil
}

// watch reports a shared worker's crash, unless workers end with no call in them too.
func (p *Pool) watch(s *sharedChild) {
	began := time.Now()
	<-s.ended
	p.mu.Lock()
	killed := s.killed || s.exit.Killed && closed(s.ready)
	s.idle.Stop()
	p.mu.Unlock()
	switch {
	case killed:
	case !closed(s.ready):
		_ = p.failToStart(s.startErr())
		p.mu.Lock()
		p.slowToFail = time.Since(began) >= startPause
		p.mu.Unlock()
	case p.Crashed != nil && p.checkSound() == nil:
		p.Crashed()
	}
}

// leave ends a call's use of a worker. If the call is still running there,
// the only way to stop it is to retire the worker.
func (p *Pool) leave(s *sharedChild, stillRunning bool) {
	p.mu.Lock()
	s.users--
	if s.users == 0 && !closed(s.ended) {
		s.idle.Reset(keepIdle)
	}
	retired := p.shared != s
	p.mu.Unlock()
	if retired || stillRunning {
		p.retire(s)
	}
}

// retireIfIdle spares a worker that is in use. The end of that sets its timer again.
func (p *Pool) retireIfIdle(s *sharedChild) {
	p.mu.Lock()
	idle := s.users == 0
	p.mu.Unlock()
	if idle {
		p.retire(s)
	}
}

// retire gives a worker no more calls, and kills it once nobody waits for it.
func (p *Pool) retire(s *sharedChild) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == s {
		p.shared = nil
	}
	if s.users == 0 {
		s.killed = s.killed || !closed(s.ended)
		s.idle.Stop()
		s.process.Kill()
	}
}

// Close leaves no worker running once the calls under way have returned.
func (p *Pool) Close() {
	p.mu.Lock()
	s := p.shared
	p.closed = true
	p.mu.Unlock()
	if s != nil {
		p.retire(s)
	}
}
