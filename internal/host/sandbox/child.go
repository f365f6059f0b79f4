package sandbox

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
)

// Launch starts a child, which must call [Serve].
type Launch func() (Process, error)

// Process is the parent's connection to a child.
type Process interface {
	io.ReadWriter
	// Kill ends the child, and any read or write. It may be called more than once.
	Kill()
	// Wait says how the child ended, as a failure of the kind [Crashed].
	Wait() *Failure
}

// ErrUnavailable means that no child could be started, or that it lacks the code, so the call was not made.
var ErrUnavailable = errors.New("no sandbox can run it")

// StartTimeout covers the application's own set-up, which the child repeats.
const StartTimeout = 20 * time.Second

// dyingTimeout is how long a child that answers nothing is given to end by itself.
const dyingTimeout = 10 * time.Second

// child is one process and the calls that are under way in it.
type child struct {
	process  Process
	requests chan *request
	ready    chan struct{}
	ended    chan struct{}
	exit     *Failure // set before ended is closed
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
		process: process, requests: make(chan *request), ready: make(chan struct{}), ended: make(chan struct{}),
		calls: map[uint64]chan *response{},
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
	slowStart := time.AfterFunc(StartTimeout, c.process.Kill)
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

// run makes a call. If the child ends meanwhile, for whatever reason, the failure is [Crashed].
func (c *child) run(ctx context.Context, call *Call, timeout time.Duration, turnstile chan struct{}) error {
	err := c.exchange(ctx, call, timeout, turnstile)
	if call.Linger && (err == nil || ranToItsEnd(err)) {
		return c.linger(ctx, err)
	} else if !Is(err, Overran) {
		return err
	}
	// Go freezes a process while it prints a crash, which for a deep stack takes seconds.
	// So the call has overrun only if the child still answers one that does nothing.
	ended := c.exchange(ctx, new(Call), dyingTimeout, nil)
	if Is(ended, Crashed) {
		return ended
	} else if Is(ended, Overran) {
		c.seized.Store(true)
	}
	return err
}

func ranToItsEnd(err error) bool {
	f, ok := err.(*Failure)
	return ok && f.Kind != Overran && f.Kind != Crashed
}

// linger gives a goroutine that a call has left behind a moment to crash the child. If none does, it returns err.
func (c *child) linger(ctx context.Context, err error) error {
	select {
	case <-time.After(settleTime):
		return err
	case <-c.ended:
		late := *c.exit
		late.Late = true
		return &late
	case <-ctx.Done():
		return ctx.Err()
	}
}

// spoiled reports whether a call that ended with err may have done so through another's fault.
func (c *child) spoiled(err error) bool {
	return Is(err, Crashed) || Is(err, Overran) && c.seized.Load()
}

func (c *child) exchange(ctx context.Context, call *Call, timeout time.Duration, turnstile chan struct{}) error {
	select {
	case <-c.ready:
	case <-c.ended:
		if !closed(c.ready) {
			return fmt.Errorf("%w: %s", ErrUnavailable, c.exit.Text)
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	pass, err := c.takeTurn(ctx, turnstile)
	if err != nil {
		return err
	}
	defer pass()
	number, responses := c.register()
	defer c.unregister(number)
	// A row may cost a child a round trip, and the node a small part of that. So waits for rows
	// earn a call more time, but at most half as much again, since its actor waits too.
	deadline, waited := time.Now().Add(timeout), time.Duration(0)
	overrun := time.NewTimer(timeout)
	defer overrun.Stop()

	var follow time.Duration
	if call.Follow {
		follow = min(settleTime, timeout/4) // or the wait itself might overrun
	}
	in := &call.Input
	next := &request{Number: number, Begin: &begin{call.Code, call.BodyOnly, call.Index, follow, call.Items, in.Actor, in.Position, in.Now, in.Body, in.Stored, in.State, in.Result, in.Beat, in.AfterLoss}}
	for requests := c.requests; ; {
		select {
		case requests <- next:
			requests = nil
		case r := <-responses:
			switch {
			case r.Scan != nil:
				if waited += r.Scan.Waited; r.Scan.Renew {
					deadline, waited = time.Now().Add(timeout), 0
				}
				overrun.Reset(time.Until(deadline) + min(waited, timeout/2))
				requests, next = c.requests, &request{Number: number, Page: read(in.Rows, r.Scan)}
			case r.Lacks:
				return fmt.Errorf("%w: as a sandbox, the program is set up without %v", ErrUnavailable, call.Code)
			case r.Failure != nil:
				return r.Failure
			default:
				return nil
			}
		case <-c.ended:
			return c.exit
		case <-overrun.C:
			failure := Failuref(Overran, "it ran for more than %v in the sandbox", timeout)
			failure.Starved = waited > timeout/2
			return failure
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *child) register() (number uint64, responses chan *response) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.numbers++
	c.calls[c.numbers] = make(chan *response, 1)
	return c.numbers, c.calls[c.numbers]
}

func (c *child) unregister(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.calls, number)
}

func read(rows app.Rows, s *scan) (p page) {
	size := 0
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
