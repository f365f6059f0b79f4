package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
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

// lane is the dialling end of the posts, or of the calls, to one peer: a queue,
// and a goroutine that finds it a connection for as long as it is wanted.
type lane struct {
	t       *Transport
	peer    *peer
	purpose purpose
	queued  signal // to the writer
	revived signal // cuts short the wait between dials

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

func newLane(t *Transport, p *peer, purpose purpose) *lane {
	return &lane{t: t, peer: p, purpose: purpose, queued: make(signal, 1), revived: make(signal, 1)}
}

// send queues a post, or a call and returns its id. On an error it has kept nothing.
func (l *lane) send(f frame, c call) (id uint64, err error) {
	if len(f.payload) > MaxPayload {
		return 0, errTooLarge
	}
	f.cluster, f.history = l.t.cfg.Cluster(), l.t.historyFor(f.kind)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.wanted = true
	if !l.running {
		l.running = l.t.spawn(l.run)
	}
	switch {
	case !l.running:
		return 0, notSent(errClosed)
	case l.down != nil:
		return 0, l.down
	case l.t.full(&l.queue, len(l.calls.waiting)):
		return 0, errQueueFull
	}
	if f.typ == frameCall {
		f.id = l.calls.add(c)
	}
	l.enqueue(f)
	l.owed = true
	if !l.watched {
		l.watched = true
		l.t.watchdog.watch(l)
	}
	return f.id, nil
}

// enqueue needs l.mu.
func (l *lane) enqueue(f frame) {
	l.queue.add(f)
	if !f.corked {
		l.queue.signal(l.queued)
	}
}

// take removes a call, and so wins the right to finish it.
func (l *lane) take(id uint64) (call, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.calls.take(id)
}

func (l *lane) revive() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down != nil {
		l.down = nil
		l.revived.raise()
	}
}

// run dials, and dials again, until nobody wants the lane.
func (l *lane) run() {
	ctx := l.t.ctx
	var until time.Time // keep dialling, even with nothing queued
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		directs := l.peer.directs.Load()
		c, err := l.t.connect(ctx, l.peer, l.peer.path.Load(), l.purpose, 0)
		down := err != nil
		if !down {
			began := time.Now()
			err = l.use(c, directs)
			down, until = errors.Is(err, errSilent), time.Time{}
			if down || l.purpose == forPosts && err != errIdle {
				until = time.Now().Add(redialFor)
			}
			if time.Since(began) > maxRedial {
				pause = 0
			}
		}
		if err != errIdle {
			l.fail(err, down)
		}
		if down && l.mourned() {
			until = time.Time{}
			l.unwant()
		}
		if !l.rest(pause, down) {
			l.fail(errClosed, true)
			return
		}
		if l.retire(&until) {
			return
		}
		pause = max(pause, minRedial)
	}
}

// rest waits between two dials, and reports false if the transport has closed.
func (l *lane) rest(pause time.Duration, down bool) bool {
	for began := time.Now(); ; pause = min(2*pause+minRedial, maxRedial) {
		select {
		case <-time.After(l.t.cfg.Env.Jitter(pause)):
		case <-l.revived:
			return true
		case <-l.t.ctx.Done():
			return false
		}
		if !down || !l.mourned() || time.Since(began) >= deadRedial {
			return true
		}
	}
}

func (l *lane) mourned() bool { return l.t.dead(l.peer.id) }

func (l *lane) unwant() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wanted = false
}

// retire stops the lane unless there is a reason to dial. A stopped lane bears
// no grudge: the next send waits for a dial.
func (l *lane) retire(until *time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted && l.down != nil {
		*until = time.Now().Add(redialFor)
	}
	l.wanted = false
	if l.queue.frames > 0 || time.Now().Before(*until) {
		return false
	}
	l.running, l.down = false, nil
	return true
}

// fail drops the queue and ends every call. If the peer is down, sends fail at
// once from now on.
func (l *lane) fail(cause error, down bool) {
	unsent := notSent(cause)
	l.mu.Lock()
	if down {
		l.down = unsent
	}
	l.queue, l.owed = batch{}, false
	failed, written := l.calls.takeIf(func(call) bool { return true }), l.written
	l.mu.Unlock()

	for _, c := range failed {
		if c.id > written {
			c.done(nil, unsent)
		} else {
			c.done(nil, cause)
		}
	}
}

// use serves the lane with one connection, and returns why that ended.
func (l *lane) use(c *conn, directs uint64) error {
	ctx, hangUp := context.WithCancelCause(l.t.ctx)
	stop := context.AfterFunc(ctx, c.abort) // frees a write that is stuck
	l.mu.Lock()
	l.down, l.hangUp, l.silence = nil, hangUp, 0
	l.indirect, l.directs = c.indirect, directs
	l.posting.Store(false)
	l.mu.Unlock()

	var reader sync.WaitGroup
	reader.Go(func() { hangUp(l.read(c)) })
	err := l.write(ctx, c)
	stop()
	hangUp(err)
	c.Close()
	reader.Wait()

	l.mu.Lock()
	l.hangUp = nil
	l.mu.Unlock()
	switch cause := context.Cause(ctx); {
	case err == errIdle:
		return errIdle
	case l.t.ctx.Err() != nil:
		return errClosed
	default:
		if errors.Is(cause, errProtocol) {
			l.t.warnings.warn("dropped a connection to a node", "peer", l.peer.id, "err", cause)
		}
		return fmt.Errorf("lost the connection to node %s: %w", l.peer.id, cause)
	}
}

func (l *lane) write(ctx context.Context, c *conn) error {
	idle := time.NewTicker(idlePeriod)
	defer idle.Stop()
	for ctx.Err() == nil {
		l.mu.Lock()
		b := l.queue.take()
		l.written = l.calls.lastID
		l.mu.Unlock()
		if err := b.flush(c, l.t.metrics); err != nil {
			return err
		}
		select {
		case <-l.queued:
			gather(l.underWay())
		case <-ctx.Done():
		case <-idle.C:
			if l.unused() {
				return errIdle
			}
		}
	}
	return ctx.Err()
}

func (l *lane) underWay() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.calls.waiting)
}

// unused reports whether nothing has happened since it was last asked.
func (l *lane) unused() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.wanted
	l.wanted = false
	return !wanted && !l.watched
}

func (l *lane) read(c *conn) error {
	frames := frameReader{from: observedReader{c, func(int) { l.heard() }}, memory: l.t.cfg.Memory, drained: l.t.postsHandled}
	defer l.t.postsHandled()
	for {
		f, err := frames.next()
		if err != nil {
			return err
		}
		if l.t.outdated(c.peer) {
			return otherVersion
		}
		if l.t.displaced(c) {
			return otherPlace
		}
		l.posting.Store(f.typ == framePost)
		switch f.typ {
		case framePong:
		case framePost:
			if l.t.foreign(f.cluster) {
				return otherCluster
			}
			if handle := l.t.onPost[f.kind]; handle != nil && !l.t.estranged(f) {
				handle(l.peer.id, f.payload)
			}
		case frameAnswer:
			if call, ok := l.take(f.id); ok {
				call.done(f.payload, nil)
			}
		case frameAnswerDropped:
			if call, ok := l.take(f.id); ok {
				call.done(nil, ErrAnswerDropped)
			}
		case frameCallDropped:
			if call, ok := l.take(f.id); ok {
				call.done(nil, errQueueFull)
			}
		case frameOtherHistory:
			if call, ok := l.take(f.id); ok {
				call.done(nil, notSent(errOtherHistory))
			}
		case frameUnhandled:
			if call, ok := l.take(f.id); ok {
				call.done(nil, notSent(unhandled))
			}
		default:
			return f.unexpected()
		}
	}
}
