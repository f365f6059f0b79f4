package transport

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
)

const (
	// A peer that leaves this much in answers unread loses its connection.
	maxAnswers = 2 * MaxPayload
	// On a slow link a ping can wait behind bulk for longer than its sender's
	// patience, so this many bytes earn a pong too.
	pongEvery = 32 << 10
)

// inbound is the listening end of a lane.
type inbound struct {
	t      *Transport
	conn   *conn
	from   ident.Node
	queued signal

	// The reader's own.
	sincePong int
	lastPong  time.Time

	mu        sync.Mutex
	queue     batch
	closed    bool
	lastHeard time.Time
}

func newInbound(t *Transport, c *conn, from ident.Node) *inbound {
	return &inbound{t: t, conn: c, from: from, queued: make(signal, 1)}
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
	frames := frameReader{from: observedReader{in.conn, in.progress}}
	for {
		f, err := frames.next()
		if err != nil {
			return err
		}
		if in.t.foreign(f.cluster) {
			return otherCluster
		}
		switch f.typ {
		case framePing:
			in.send(frame{typ: framePong})
		case framePost:
			if handle := in.t.onPost[f.kind]; handle != nil {
				handle(in.from, f.payload)
			}
		case frameCall:
			in.call(f.kind, f.id, f.payload)
		default:
			return f.unexpected()
		}
	}
}

func (in *inbound) call(k Kind, id uint64, payload []byte) {
	handle := in.t.onCall[k]
	if handle == nil {
		in.send(frame{typ: frameUnhandled, id: id})
		return
	}
	handle(in.from, payload, func(answer []byte) {
		in.send(frame{typ: frameAnswer, id: id, payload: answer})
	})
}

func (in *inbound) progress(n int) {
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
	case len(f.payload) > MaxPayload || len(in.queue.bytes) >= maxAnswers:
		// The caller must not wait for ever, and no frame says "outcome
		// unknown". A broken connection does.
		in.t.warnings.warn("dropped a connection whose answers are too large, or are not being read",
			"peer", in.from, "answer_bytes", len(f.payload), "queued_bytes", len(in.queue.bytes))
		in.conn.SetDeadline(time.Now())
		in.closed = true
	default:
		in.enqueue(f)
	}
}

// enqueue needs in.mu.
func (in *inbound) enqueue(f frame) {
	in.queue.add(f)
	if in.queue.frames == 1 {
		in.queued.raise()
	}
}

func (in *inbound) write(ctx context.Context) {
	for {
		select {
		case <-in.queued:
		case <-ctx.Done():
			return
		}
		in.mu.Lock()
		b := in.queue.take()
		in.mu.Unlock()
		if b.flush(in.conn, in.t.metrics) != nil {
			in.close()
			return
		}
	}
}

func (in *inbound) close() {
	in.mu.Lock()
	in.closed, in.queue = true, batch{}
	in.mu.Unlock()
	in.conn.Close()
}
