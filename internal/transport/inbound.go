package transport

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// smallAnswer is never dropped. Its caller has counted more than that for the call.
	smallAnswer = 2 << 10
	// On a slow link a ping can wait behind bulk for longer than its sender's
	// patience, so this many bytes earn a pong too.
	pongEvery = 32 << 10
	// writePiece is the least that a peer must take within a bulk handler's patience.
	writePiece = 256 << 10
)

// inbound is the listening end of a peer's [outbound].
type inbound struct {
	t      *Transport
	conn   *conn
	from   ident.Node
	watch  *watch // its peer's
	queued chan struct{}
	// answers are those in the queue and those being written.
	answers admission.Holder
	// underWay counts the calls that have not been answered.
	underWay atomic.Int32
	// pieces counts those that the connection has taken.
	pieces atomic.Uint64

	// The reader's own.
	sincePong int
	lastPong  time.Time

	writing sync.Mutex
	mu        sync.Mutex
	queue     batch
	closed    bool
	lastHeard time.Time
}

func newInbound(t *Transport, c *conn, from ident.Node) *inbound {
	return &inbound{t: t, conn: c, from: from, watch: &t.peer(from).watch, queued: make(chan struct{}, 1)}
}

// run returns why the connection ended.
func (in *inbound) run() error {
	ctx, stop := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { in.write(ctx) })
	err := in.read()
	in.close()
	stop()
	writer.Wait()
	return err
}

func (in *inbound) read() error {
	frames := frameReader{from: observedReader{in.conn, in.progress}, memory: in.t.cfg.Memory, drained: in.t.postsHandled}
	defer in.t.postsHandled()
	for {
		f, err := frames.next()
		if err != nil {
			return err
		}
		if in.t.foreign(f.cluster) {
			return otherCluster
		}
		if in.t.outdated(in.conn.peer) {
			return otherVersion
		}
		if in.t.displaced(in.conn) {
			return otherPlace
		}
		switch f.typ {
		case framePing:
			in.send(frame{typ: framePong})
		case framePost:
			if handle := in.t.onPost[f.kind]; handle != nil && !in.t.estranged(f) {
				handle(in.from, f.payload)
			}
		case frameCall:
			if in.t.estranged(f) {
				in.send(frame{typ: frameOtherHistory, id: f.id})
			} else {
				in.call(f.kind, f.id, f.payload)
			}
		case frameCallDropped:
			in.send(f)
		default:
			return f.unexpected()
		}
	}
}

func (in *inbound) call(k Kind, id uint64, payload []byte) {
	if bulk := in.t.onBulkCall[k]; bulk.handle != nil {
		bulk.handle(in.from, payload, func(answer []byte, gone func()) {
			stop := in.breakIfStuck(bulk.patience)
			in.send(frame{typ: frameAnswer, kind: k, id: id, payload: answer, gone: func() { stop(); gone() }})
		})
		return
	}
	handle := in.t.onCall[k]
	if handle == nil {
		in.send(frame{typ: frameUnhandled, id: id})
		return
	}
	in.underWay.Add(1)
	handle(in.from, payload, func(answer []byte) {
		in.underWay.Add(-1)
		in.send(frame{typ: frameAnswer, kind: k, id: id, payload: answer})
	})
}

// breakIfStuck breaks the connection once it has taken nothing for that long, unless it is stopped first.
func (in *inbound) breakIfStuck(patience time.Duration) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for seen, since := in.pieces.Load(), time.Now(); wake.After(ctx, patience/10); {
			if taken := in.pieces.Load(); taken != seen {
				seen, since = taken, time.Now()
			} else if time.Since(since) >= patience {
				in.conn.SetDeadline(time.Now())
				return
			}
		}
	}()
	return stop
}

// Write goes in pieces, so that a narrow link can be told from one that is stuck.
func (in *inbound) Write(b []byte) (written int, err error) {
	for piece := range slices.Chunk(b, writePiece) {
		n, err := in.conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
		in.pieces.Add(1)
	}
	return written, nil
}

func (in *inbound) progress(n int) {
	in.watch.hear()
	now := time.Now()
	in.mu.Lock()
	in.lastHeard = now
	in.mu.Unlock()

	in.sincePong += n
	if in.sincePong >= pongEvery && now.Sub(in.lastPong) >= tick {
		in.sincePong, in.lastPong = 0, now
		in.send(frame{typ: framePong})
	}
}

func (in *inbound) send(f frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case in.closed:
	case len(f.payload) > MaxPayload || in.queue.size() >= MaxPayload+2*int(in.t.cfg.Memory.Limit()):
		// The caller must not wait for ever, and no frame says "outcome
		// unknown". A broken connection does.
		in.t.warnings.warn("dropped a connection whose answers are too large, or are not being read",
			"peer", in.from, "answer_bytes", len(f.payload), "queued_bytes", in.queue.size())
		in.conn.SetDeadline(time.Now())
		in.closed = true
	case len(f.payload) > smallAnswer && f.kind.droppable() && !in.claim(len(f.payload)):
		in.enqueue(frame{typ: frameAnswerDropped, id: f.id})
	default:
		in.enqueue(f)
		return
	}
	if f.gone != nil {
		f.gone()
	}
}

// claim counts an answer until it has been written, if it fits. It needs in.mu.
func (in *inbound) claim(n int) bool {
	if in.queue.claim.Bytes() == 0 {
		in.queue.claim = in.t.cfg.Memory.Claim(&in.answers)
	}
	return in.queue.claim.Grow(n)
}

// enqueue needs in.mu.
func (in *inbound) enqueue(f frame) {
	in.queue.add(f)
	if !f.corked {
		in.queue.signal(in.queued)
	}
}

func (in *inbound) write(ctx context.Context) {
	for {
		select {
		case <-in.queued:
			gather(int(in.underWay.Load()))
		case <-ctx.Done():
			return
		}
		in.writing.Lock()
		in.mu.Lock()
		b := in.queue.take()
		in.mu.Unlock()
		if in.t.peer(in.from).shared.Load() == in {
			zztrace.Mark('W', uint64(in.from), 0, 0)
		}
		err := b.flush(in, in.t.metrics)
		in.writing.Unlock()
		if err != nil {
			in.close()
			return
		}
	}
}

func (in *inbound) close() {
	in.mu.Lock()
	in.queue.release()
	in.closed, in.queue = true, batch{}
	in.mu.Unlock()
	in.conn.Close()
}
