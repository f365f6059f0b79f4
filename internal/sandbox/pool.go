package sandbox

import (
	"context"
	"sync"
	"time"
)

const (
	// maxRepeating children at a time repeat calls after a crash. Any of them may use all
	// the memory that it is allowed.
	maxRepeating = 2
	// keepIdle spares a trickle of calls the start of a process each.
	keepIdle = 10 * time.Second
)

// Pool makes calls in child processes, and finds out which call ends one.
//
// Most suspects are innocent, so they share one child. If that dies, the calls that were
// in it are repeated in ever smaller groups, and only one that ends a child of its own has
// crashed. Repeating is safe: a handler's run has no effect until the parent journals
// it, and a provider gets the same key.
type Pool struct {
	launch    Launch
	repeating chan struct{}

	mu     sync.Mutex
	shared *sharedChild // nil if there is none that takes calls
}

type sharedChild struct {
	*child
	users int
	idle  *time.Timer
	split split
}

// NewPool starts no process until it is used.
func NewPool(launch Launch) *Pool {
	return &Pool{launch: launch, repeating: make(chan struct{}, maxRepeating)}
}

// Run is [Program.Run] in a child. It can also end with [ErrUnavailable], or ctx's error.
func (p *Pool) Run(ctx context.Context, call *Call, timeout time.Duration) (Return, error) {
	shared, err := p.join()
	if err != nil {
		return Return{}, err
	}
	r, err := shared.run(ctx, call, timeout)
	p.leave(shared, Is(err, Overran) || ctx.Err() != nil)
	if !Is(err, Crashed) {
		return r, err
	}
	for from := &shared.split; ; {
		g := p.enlist(from)
		r, err = g.run(ctx, call, timeout)
		if alone := p.discharge(g); alone || !Is(err, Crashed) {
			return r, err
		}
		from = &g.split
	}
}

func (p *Pool) join() (*sharedChild, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == nil || closed(p.shared.ended) {
		c, err := start(p.launch)
		if err != nil {
			return nil, err
		}
		s := &sharedChild{child: c}
		s.idle = time.AfterFunc(keepIdle, func() { p.retire(s) })
		p.shared = s
	}
	p.shared.users++
	p.shared.idle.Reset(keepIdle)
	return p.shared, nil
}

// leave ends a call's use of a child. If the call is still running there, the only way
// to stop it is to retire the child.
func (p *Pool) leave(s *sharedChild, stillRunning bool) {
	p.mu.Lock()
	s.users--
	retired := p.shared != s
	p.mu.Unlock()
	if retired || stillRunning {
		p.retire(s)
	}
}

// retire gives a child no more calls, and kills it once nobody waits for it.
func (p *Pool) retire(s *sharedChild) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == s {
		p.shared = nil
	}
	if s.users == 0 {
		s.idle.Stop()
		s.process.Kill()
	}
}

// Close leaves no child running once the calls under way have returned.
func (p *Pool) Close() {
	p.mu.Lock()
	s := p.shared
	p.mu.Unlock()
	if s != nil {
		p.retire(s)
	}
}
