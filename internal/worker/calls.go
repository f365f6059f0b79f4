package worker

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// caller runs providers, many at once, in a worker that takes no steps. It starts one for the first call.
// The end of that worker is a failed attempt only of a call that was alone in it. Several are interrupted, and their
// next attempts are made in the [suspects]' workers.
type caller struct {
	cfg      Config
	stopped  context.Context
	running  sync.WaitGroup
	starting chan struct{} // is held to start a worker

	mu      sync.Mutex
	current *provider   // takes new calls; may be nil
	all     []*provider // with those that only finish their calls
	number  uint32
	used    time.Time // when a call last left
}

// provider is a worker for calls. [caller.mu] guards waiting and unanswered.
type provider struct {
	*child
	sending sync.Mutex
	waiting map[uint32]chan []byte
	ended   chan struct{}
	status  string // once it has ended
	lost    int    // likewise: how many calls were in it

	unanswered map[uint32]bool // of the calls that it has been sent
}

func newCaller(stopped context.Context, cfg Config) *caller {
	return &caller{cfg: cfg, stopped: stopped, starting: make(chan struct{}, 1)}
}

func (c *caller) call(ctx context.Context, request []byte) ([]byte, error) {
	result := make(chan []byte, 1)
	p, number, err := c.enter(ctx, result)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", app.ErrNoWorker, err)
	}
	defer c.leave(p, number)
	if !app.MayEnter(ctx) {
		return nil, app.ErrWithdrawn
	} else if !c.begin(p, number) {
		return nil, fmt.Errorf("%w: it has just ended", app.ErrNoWorker)
	}

	// A worker that does not heed a cancellation is held up by some provider, and makes no other call either.
	over := make(chan struct{})
	defer close(over)
	defer context.AfterFunc(ctx, func() {
		hung := time.AfterFunc(c.cfg.Limit/2, p.Kill)
		defer hung.Stop()
		p.send(KindCancel, number, nil)
		<-over
	})()
	p.send(KindCall, number, request)
	select {
	case answer := <-result:
		return answer, nil
	case <-p.ended:
	}
	select {
	case answer := <-result:
		return answer, nil
	default:
	}
	if p.lost > 1 && ctx.Err() == nil { // one whose time was up has had its attempt
		return nil, fmt.Errorf("%w (%s)", app.ErrInterrupted, p.status)
	}
	return nil, fault("the worker that ran the provider has ended (%s)", p.status)
}

// begin counts a call as sent, unless its worker has ended.
func (c *caller) begin(p *provider, number uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-p.ended:
		return false
	default:
		p.unanswered[number] = true
		return true
	}
}

func (p *provider) send(kind Kind, number uint32, content []byte) {
	p.sending.Lock()
	defer p.sending.Unlock()
	if p.conn.Send(kind, numberBytes(number), content) != nil {
		p.Kill()
	}
}

// enter gives a call its worker, and its number.
func (c *caller) enter(ctx context.Context, result chan []byte) (*provider, uint32, error) {
	select {
	case c.starting <- struct{}{}:
		defer func() { <-c.starting }()
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.stopped.Err(); err != nil {
		return nil, 0, err
	}
	if c.current == nil {
		c.mu.Unlock()
		started, err := c.cfg.start(c.stopped)
		c.mu.Lock()
		if err != nil {
			return nil, 0, err
		}
		p := &provider{child: started, waiting: map[uint32]chan []byte{}, ended: make(chan struct{})}
		p.unanswered = map[uint32]bool{}
		c.current, c.all = p, append(c.all, p)
		c.running.Go(func() { c.listen(p) })
	}
	if err := ctx.Err(); err != nil {
		return nil, 0, err
	}
	c.number++
	c.current.waiting[c.number] = result
	return c.current, c.number, nil
}

func (c *caller) leave(p *provider, number uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(p.waiting, number)
	c.used = time.Now()
	c.endIfSpent(p)
}

// endIfIdle ends a worker that has had no call for that long.
func (c *caller) endIfIdle(after time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.current; p != nil && len(p.waiting) == 0 && time.Since(c.used) > after {
		c.current = nil
		p.Kill()
	}
}

func (c *caller) endIfSpent(p *provider) {
	if p != c.current && len(p.waiting) == 0 {
		p.Kill()
	}
}

func (c *caller) listen(p *provider) {
	defer context.AfterFunc(c.stopped, p.Kill)()
	c.running.Go(func() { p.Wait() }) // which fails the read, even if some other process has the pipe
	for {
		kind, content, err := p.conn.Receive()
		number, answer, numbered := cutNumber(content)
		if err != nil || kind != KindCall || !numbered {
			break
		}
		c.mu.Lock()
		if result := p.waiting[number]; result != nil && len(result) == 0 {
			result <- answer
		}
		delete(p.unanswered, number)
		c.mu.Unlock()
	}
	p.status, _ = p.end()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = slices.DeleteFunc(c.all, func(other *provider) bool { return other == p })
	if c.current == p {
		c.current = nil
	}
	p.lost = len(p.unanswered)
	close(p.ended)
}

func (c *caller) checkMemory() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.all {
		size := p.memory()
		if size > c.cfg.Memory && p == c.current {
			c.cfg.Log.Warn("the providers' worker is over --worker-memory, and is replaced", "MiB", size>>20)
			c.current = nil
			c.endIfSpent(p)
		}
		if size > 2*c.cfg.Memory {
			p.Kill()
		}
	}
}

// close follows the end of stopped.
func (c *caller) close() {
	c.starting <- struct{}{}
	defer func() { <-c.starting }()
	c.running.Wait()
}
