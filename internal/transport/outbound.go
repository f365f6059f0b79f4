package transport

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	minRedial = 10 * time.Millisecond
	maxRedial = 250 * time.Millisecond
	// deadRedial is the pause for a peer that gossip holds dead, which after a cut
	// may be hundreds. It ends as soon as gossip thinks again, or the peer dials us.
	deadRedial = 4 * time.Second
	// A peer that is down is dialled for this long after it was last wanted. One that
	// is held dead must be wanted anew for each dial. Otherwise a heal would begin with
	// a handshake for every peer that was lately asked anything, and nothing to send.
	redialFor = 5 * time.Second
	// A connection is closed after one to two of these without use.
	idlePeriod = time.Minute
)

var (
	errQueueFull = notSent(ErrBusy)
	errTooLarge  = notSent(fmt.Errorf("the payload is over the limit of %d bytes", MaxPayload))
	errIdle      = errors.New("the connection was idle")
	errMended    = errors.New("it was given up for a direct one")
)

// outbound is the dialling end of the posts, or of the calls, to one peer: a queue,
// and a goroutine that finds it a connection for as long as it is wanted.
type outbound struct {
	t       *Transport
	peer    *peer
	purpose purpose
	queued  chan struct{} // to the writer
	revived chan struct{} // cuts short the wait between dials

	writing sync.Mutex
	current atomic.Pointer[conn]
	mu      sync.Mutex
	running bool  // the goroutine is
	wanted  bool  // send was called since the goroutine last looked
	down    error // why sends fail at once, if they do
	queue   batch
	calls   calls
	written uint64 // calls up to this id may have left

	// For the watchdog.
	watched bool
	hangUp  context.CancelCauseFunc // ends the connection; nil without one
	owed    bool                    // we have sent something since we last heard the peer
	silence int                     // ticks for which we have waited to hear it
	// indirect is set if the connection is. directs is the peer's count from before it was made.
	indirect bool
	directs  uint64
	posting  atomic.Bool // the last that we heard was a post
}

func newOutbound(t *Transport, p *peer, purpose purpose) *outbound {
	return &outbound{t: t, peer: p, purpose: purpose, queued: make(chan struct{}, 1), revived: make(chan struct{}, 1)}
}

// send queues a post, or a call and returns its id. On an error it has kept nothing.
func (o *outbound) send(f frame, c call) (id uint64, err error) {
	if len(f.payload) > MaxPayload {
		return 0, errTooLarge
	}
	f.cluster, f.history = o.t.cfg.Cluster(), o.t.historyFor(f.kind)

	o.mu.Lock()
	defer o.mu.Unlock()
	o.wanted = true
	if !o.running {
		o.running = o.t.spawn(o.run)
	}
	switch {
	case !o.running:
		return 0, notSent(errClosed)
	case o.down != nil:
		return 0, o.down
	case o.t.full(&o.queue, len(o.calls.waiting)):
		return 0, errQueueFull
	}
	if f.typ == frameCall {
		c.kind = f.kind
		f.id = o.calls.add(c)
	}
	o.enqueue(f)
	o.owed = true
	if !o.watched {
		o.watched = true
		o.t.watchdog.watch(o)
	}
	return f.id, nil
}

// enqueue needs l.mu.
func (o *outbound) enqueue(f frame) {
	o.queue.add(f)
	if !f.corked {
		o.queue.signal(o.queued)
	}
}

// take removes a call, and so wins the right to finish it.
func (o *outbound) take(id uint64) (call, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.calls.take(id)
}

func (o *outbound) revive() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.down != nil {
		o.down = nil
		wake.Up(o.revived)
	}
}

// run dials, and dials again, until nobody wants a connection.
func (o *outbound) run() {
	ctx := o.t.ctx
	var until time.Time // keep dialling, even with nothing queued
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		directs := o.peer.directs.Load()
		c, err := o.t.connect(ctx, o.peer, o.peer.path.Load(), o.purpose, 0)
		down := err != nil
		if !down {
			began := time.Now()
			err = o.use(c, directs)
			down, until = errors.Is(err, errSilent), time.Time{}
			if down || o.purpose == forPosts && err != errIdle {
				until = time.Now().Add(redialFor)
			}
			if time.Since(began) > maxRedial {
				pause = 0
			}
		}
		if err != errIdle {
			o.fail(err, down)
		}
		if down && o.mourned() {
			until = time.Time{}
			o.unwant()
		}
		if !o.rest(pause, down) {
			o.fail(errClosed, true)
			return
		}
		if o.retire(&until) {
			return
		}
		pause = max(pause, minRedial)
	}
}

// rest waits between two dials, and reports false if the transport has closed.
func (o *outbound) rest(pause time.Duration, down bool) bool {
	for began := time.Now(); ; pause = min(2*pause+minRedial, maxRedial) {
		select {
		case <-time.After(o.t.cfg.Env.Jitter(pause)):
		case <-o.revived:
			return true
		case <-o.t.ctx.Done():
			return false
		}
		if !down || !o.mourned() || time.Since(began) >= deadRedial {
			return true
		}
	}
}

func (o *outbound) mourned() bool { return o.t.dead(o.peer.id) }

func (o *outbound) unwant() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wanted = false
}

// retire stops the outbound unless there is a reason to dial. A stopped one bears
// no grudge: the next send waits for a dial.
func (o *outbound) retire(until *time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.wanted && o.down != nil {
		*until = time.Now().Add(redialFor)
	}
	o.wanted = false
	if o.queue.frames > 0 || time.Now().Before(*until) {
		return false
	}
	o.running, o.down = false, nil
	return true
}

// fail drops the queue and ends every call. If the peer is down, sends fail at
// once from now on.
func (o *outbound) fail(cause error, down bool) {
	unsent := notSent(cause)
	o.mu.Lock()
	if down {
		o.down = unsent
	}
	o.queue, o.owed = batch{}, false
	failed, written := o.calls.takeIf(func(call) bool { return true }), o.written
	o.mu.Unlock()

	for _, c := range failed {
		if c.id > written {
			c.done(nil, unsent)
		} else {
			c.done(nil, cause)
		}
	}
}

// use serves the queue with one connection, and returns why that ended.
func (o *outbound) use(c *conn, directs uint64) error {
	ctx, hangUp := context.WithCancelCause(o.t.ctx)
	stop := context.AfterFunc(ctx, c.abort) // frees a write that is stuck
	o.mu.Lock()
	o.down, o.hangUp, o.silence = nil, hangUp, 0
	o.indirect, o.directs = c.indirect, directs
	o.posting.Store(false)
	o.mu.Unlock()

	var reader sync.WaitGroup
	reader.Go(func() { hangUp(o.read(c)) })
	err := o.write(ctx, c)
	stop()
	hangUp(err)
	c.Close()
	reader.Wait()

	o.mu.Lock()
	o.hangUp = nil
	o.mu.Unlock()
	switch cause := context.Cause(ctx); {
	case err == errIdle:
		return errIdle
	case o.t.ctx.Err() != nil:
		return errClosed
	default:
		if errors.Is(cause, errProtocol) {
			o.t.warnings.warn("dropped a connection to a node", "peer", o.peer.id, "err", cause)
		}
		return fmt.Errorf("lost the connection to node %s: %w", o.peer.id, cause)
	}
}

func (o *outbound) write(ctx context.Context, c *conn) error {
	idle := time.NewTicker(idlePeriod)
	defer idle.Stop()
	o.current.Store(c)
	defer o.current.Store(nil)
	for ctx.Err() == nil {
		o.writing.Lock()
		o.mu.Lock()
		b := o.queue.take()
		o.written = o.calls.lastID
		o.mu.Unlock()
		if b.frames > 0 && o.purpose == forPosts {
			zztrace.Mark('W', uint64(o.peer.id), 0, 0)
		}
		err := b.flush(c, o.t.metrics)
		o.writing.Unlock()
		if err != nil {
			return err
		}
		select {
		case <-o.queued:
			gather(o.underWay())
		case <-ctx.Done():
		case <-idle.C:
			if o.unused() {
				return errIdle
			}
		}
	}
	return ctx.Err()
}

func (o *outbound) underWay() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.calls.waiting)
}

// unused reports whether nothing has happened since it was last asked.
func (o *outbound) unused() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	wanted := o.wanted
	o.wanted = false
	return !wanted && !o.watched
}

func (o *outbound) read(c *conn) error {
	frames := frameReader{from: observedReader{c, func(int) { o.heard() }}, memory: o.t.cfg.Memory, drained: o.t.postsHandled}
	defer o.t.postsHandled()
	for {
		f, err := frames.next()
		if err != nil {
			return err
		}
		if o.t.outdated(c.peer) {
			return otherVersion
		}
		if o.t.displaced(c) {
			return otherPlace
		}
		o.posting.Store(f.typ == framePost)
		switch f.typ {
		case framePong:
		case framePost:
			if o.t.foreign(f.cluster) {
				return otherCluster
			}
			if handle := o.t.onPost[f.kind]; handle != nil && !o.t.estranged(f) {
				handle(o.peer.id, f.payload)
			}
		case frameAnswer:
			if call, ok := o.take(f.id); ok {
				call.done(f.payload, nil)
			}
		case frameAnswerDropped:
			if call, ok := o.take(f.id); ok {
				call.done(nil, ErrAnswerDropped)
			}
		case frameCallDropped:
			if call, ok := o.take(f.id); ok {
				call.done(nil, errQueueFull)
			}
		case frameOtherHistory:
			if call, ok := o.take(f.id); ok {
				call.done(nil, notSent(errOtherHistory))
			}
		case frameUnhandled:
			if call, ok := o.take(f.id); ok {
				call.done(nil, notSent(unhandled))
			}
		default:
			return f.unexpected()
		}
	}
}
