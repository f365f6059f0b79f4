package goworker

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// Launch starts a child, which must call [Serve].
type Launch func() (Process, error)

// Process is the parent's connection to a child.
type Process interface {
	io.ReadWriter
	// Kill ends the child, and any read or write. It may be called more than once.
	Kill()
	// Wait says how the child ended, as a failure of the kind [invoke.Crashed].
	Wait() *invoke.Failure
}

// ErrUnavailable means that no child could be started, or that it lacks the code, so the call was not made.
var ErrUnavailable = errors.New("no worker can run it")

// startTimeout covers the application's own set-up, which the child repeats.
const startTimeout = time.Minute

// queued messages may wait for a pipe, so that their senders need not, and they share one write.
const queued = 256

// dyingTimeout is how long a child that answers nothing is given to end by itself.
const dyingTimeout = 10 * time.Second

// child is one process and the calls that are under way in it.
type child struct {
	process  Process
	launched time.Time
	requests chan *request
	ready    chan struct{}
	ended    chan struct{}
	exit     *invoke.Failure // set before ended is closed
	// seized says that it has answered nothing for long, or has had a deep stack. While Go moves or scans
	// one of those, which on starved processors takes seconds, the other calls stand still.
	seized atomic.Bool

	mu      sync.Mutex
	numbers uint64
	calls   map[uint64]chan *response
}

func start(launch Launch) (*child, error) {
	process, err := launch()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	c := &child{
		process: process, requests: make(chan *request, queued), ready: make(chan struct{}), ended: make(chan struct{}),
		calls: map[uint64]chan *response{}, launched: time.Now(),
	}
	go func() {
		transmit(process, c.requests, c.ended)
		process.Kill()
	}()
	go c.receive()
	return c, nil
}

func (c *child) receive() {
	decoder := gob.NewDecoder(c.process)
	slowStart := time.AfterFunc(startTimeout, c.process.Kill)
	err := decoder.Decode(new(response))
	if slowStart.Stop(); err == nil {
		close(c.ready)
	}
	for err == nil {
		r := new(response)
		if err = decoder.Decode(r); err == nil {
			if r.DeepStack {
				c.seized.Store(true)
			}
			c.mu.Lock()
			select {
			case c.calls[r.Number] <- r:
			default: // the caller has given up
			}
			c.mu.Unlock()
		}
	}
	c.process.Kill()
	c.exit = c.process.Wait()
	close(c.ended)
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// trip is a call on its way through workers.
type trip struct {
	call     *invoke.Call
	timeout  time.Duration
	returned invoke.Return // by its latest run
	alone    bool          // its worker ended during that run, and had no other call from the run's start
}

func (t *trip) outcome(err error) (invoke.Return, error) { return t.returned, err }

// enter is for a call that has nothing more to wait for in the node.
func (t *trip) enter(ctx context.Context) error {
	if t.call.Role == invoke.Provider && !app.MayEnter(ctx) {
		return invoke.ErrWithdrawn
	} else if t.call.Redate != nil {
		t.call.Redate(&t.call.Input)
	}
	return nil
}

// run makes a call. If the child ends meanwhile, for whatever reason, the failure is [invoke.Crashed].
func (c *child) run(ctx context.Context, t *trip) error {
	if err := c.awaitStart(ctx); err != nil {
		return err
	}
	err := c.exchange(ctx, t)
	if !invoke.Is(err, invoke.Overran) {
		return err
	}
	// Go freezes a process while it prints a crash, which for a deep stack takes seconds.
	// So the call has overrun only if the child still answers one that does nothing.
	ended := c.exchange(ctx, &trip{call: new(invoke.Call), timeout: dyingTimeout})
	if invoke.Is(ended, invoke.Crashed) {
		return ended
	} else if invoke.Is(ended, invoke.Overran) {
		c.seized.Store(true)
	}
	return err
}

// awaitStart lets the calls that come while the child starts begin as far apart as they came. All at once, sound ones
// could pass its limit of memory together, and then that of each next child.
func (c *child) awaitStart(ctx context.Context) error {
	if closed(c.ready) {
		return ctx.Err()
	}
	late := time.Since(c.launched)
	select {
	case <-c.ready:
		wake.After(ctx, late)
	case <-c.ended:
		if !closed(c.ready) {
			return c.startErr()
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}

// startErr is for a child that has ended before it was ready.
func (c *child) startErr() error {
	return fmt.Errorf("%w: as it started, %s", ErrUnavailable, c.exit.ForLog)
}

// spoiled reports whether a call that ended with err may have done so through another's fault.
func (c *child) spoiled(err error) bool {
	return invoke.Is(err, invoke.Crashed) || invoke.Is(err, invoke.Overran) && c.seized.Load()
}

// exchange waits for the call's end, as the node does for its own. Only a provider is told of ctx.
func (c *child) exchange(ctx context.Context, t *trip) (err error) {
	if err := t.enter(ctx); err != nil {
		return err
	}
	number, responses, first := c.register()
	defer c.unregister(number)
	limit := startLimit(t.timeout)
	defer limit.look.Stop()

	next := &request{Number: number, Begin: beginOf(t.call)}
	next.Begin.Timeout = t.timeout
	var cancelled <-chan struct{}
	for requests := c.requests; ; {
		if next.Begin != nil && t.call.Role == invoke.Provider {
			if requests != nil {
				next.Begin.Deadline, _ = ctx.Deadline()
			} else {
				cancelled = ctx.Done()
			}
		}
		select {
		case requests <- next:
			requests = nil
		case <-cancelled:
			cancelled, requests, next = nil, c.requests, &request{Number: number, Cancel: true}
		case r := <-responses:
			if r.Lacks {
				return fmt.Errorf("%w: as a worker, the program is set up without %v", ErrUnavailable, t.call.Code)
			} else if r.Scan == nil {
				t.returned, err = r.outcome()
				return err
			}
			limit.extend(r.Scan)
			requests, next = c.requests, &request{Number: number, Page: t.answer(ctx, r.Scan)}
		case <-c.ended:
			if len(responses) == 0 { // or it has answered first
				t.alone = first && c.isLatest(number)
				return c.exit
			}
		case <-limit.look.C:
			if limit.passed() {
				return invoke.Failuref(invoke.Overran, "it ran for more than %v in a worker", t.timeout)
			}
		}
	}
}

// register also reports whether the child is alive and has no other call.
func (c *child) register() (number uint64, responses chan *response, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.numbers++
	c.calls[c.numbers] = make(chan *response, 1)
	return c.numbers, c.calls[c.numbers], len(c.calls) == 1 && !closed(c.ended)
}

func (c *child) isLatest(number uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.numbers == number
}

func (c *child) unregister(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.calls, number)
}

func (t *trip) answer(ctx context.Context, s *scan) *page {
	in := &t.call.Input
	if err := ctx.Err(); err != nil {
		return &page{Err: err.Error()}
	} else if s.InLine == 0 {
		return read(in.Rows, s)
	}
	if s.Redate && t.call.Redate != nil {
		t.call.Redate(in)
	}
	return &page{Now: in.Now, Beat: in.Beat}
}

func read(rows app.Rows, s *scan) *page {
	p, size := new(page), 0
	err := rows.Scan(s.From, s.To, func(r app.Row) bool {
		p.Rows, size = append(p.Rows, r), size+rowOverhead+len(r.Name)+len(r.Value)
		p.Full = len(p.Rows) == s.Rows || size >= s.Bytes
		return !p.Full
	})
	if err != nil {
		p.Err = err.Error()
	}
	return p
}
