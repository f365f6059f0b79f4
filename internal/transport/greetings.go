package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// A handshake is given greetTimeout, and up to slowestGreeting while others are slow too.
	greetTimeout    = silenceLimit * tick
	slowestGreeting = 4 * greetTimeout
	// greetingsLife is for how long a handshake's time says anything of the next.
	greetingsLife = 5 * time.Second
)

var errNoGreeting = errors.New("it did not finish the handshake in time")

// greetings tells a peer that is gone from one that is busy. After a heal every node
// shakes hands with hundreds of others, and each handshake waits for all the rest. Under
// a fixed limit they come to fail just before their end, and to be begun again for ever.
type greetings struct {
	mu   sync.Mutex
	mean time.Duration // of those that succeeded; one slow peer moves it little
	last time.Time
}

// attend runs a handshake, and aborts its connection if ctx or its time ends first.
func (g *greetings) attend(ctx context.Context, c *conn, slack time.Duration, handshake func() error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began := time.Now()
	late := time.AfterFunc(greetTimeout+slack, func() {
		wake.After(ctx, g.patience()-greetTimeout)
		cancel(errNoGreeting)
	})
	defer late.Stop()

	stop := context.AfterFunc(ctx, c.abort)
	err := handshake()
	if !stop() {
		return context.Cause(ctx)
	}
	if err == nil {
		g.note(time.Since(began))
	}
	return err
}

func (g *greetings) note(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	mean := g.recent()
	g.mean, g.last = mean+(took-mean)/4, time.Now()
}

func (g *greetings) patience() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return min(max(6*g.recent(), greetTimeout), slowestGreeting)
}

// recent needs g.mu.
func (g *greetings) recent() time.Duration {
	if time.Since(g.last) > greetingsLife {
		return 0
	}
	return g.mean
}
