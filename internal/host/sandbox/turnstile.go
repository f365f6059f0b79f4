package sandbox

import (
	"context"
	"strings"
	"sync"
	"time"
)

// Calls pile up while a child starts, and then all begin at once. Sound ones may so pass its limit of memory
// together, and that of each next child too. Such code's calls therefore begin one by one. A leak still shows then.

// longestTurn is how long a call keeps the next one waiting, since it may be in an endless loop.
const longestTurn = 100 * time.Millisecond

// noteStray gives some code a turnstile if it alone has used up a child's memory, by no one call.
// It reports whether one might have saved that child.
func (p *Pool) noteStray(s *sharedChild, ran []Code) (crowded bool) {
	if len(ran) > 1 || !strings.Contains(s.exit.ForLog, overLimit) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.turnstiles[ran[0]] == nil {
		p.turnstiles[ran[0]] = make(chan struct{}, 1)
	}
	return s.crowded
}

// takeTurn waits at a turnstile, which may be nil. The caller calls pass once its call has ended.
func (c *child) takeTurn(ctx context.Context, turnstile chan struct{}) (pass func(), _ error) {
	if turnstile == nil {
		return func() {}, nil
	}
	select {
	case turnstile <- struct{}{}:
	case <-c.ended:
		return nil, c.exit
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	pass = sync.OnceFunc(func() { <-turnstile })
	time.AfterFunc(longestTurn, pass)
	return pass, nil
}
