package transport

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A Cork lets posts gather, so that they share a packet, as TCP_CORK does for a socket. They are in
// their peers' queues all the while, so no later post overtakes them: it takes them along.
type Cork struct {
	t *Transport

	mu    sync.Mutex
	peers []*peer // that have had a post since the last flush
}

// NewCork makes a cork. It is safe for concurrent use.
func (t *Transport) NewCork() *Cork { return &Cork{t: t} }

// Post is [Transport.Post], except that the post may wait until [Cork.Flush].
func (c *Cork) Post(to ident.Node, k Kind, payload []byte) bool {
	p := c.t.peer(to)
	queued := c.t.post(p, frame{typ: framePost, kind: k, payload: payload, corked: true})
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.peers, p) {
		c.peers = append(c.peers, p)
	}
	return queued
}

// Flush has all that was posted so far written. It never blocks.
func (c *Cork) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if zztrace.On('d') {
		peers := slices.Clone(c.peers)
		c.peers = c.peers[:0]
		go func() {
			for _, p := range peers {
				if in := p.shared.Load(); in != nil {
					in.writeNow()
				}
				p.posts.writeNow()
			}
		}()
		return
	}
	for _, p := range c.peers {
		if in := p.shared.Load(); in != nil {
			in.uncork()
		}
		p.posts.uncork()
	}
	c.peers = c.peers[:0]
}

func (in *inbound) uncork() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.queue.signal(in.queued)
}

func (o *outbound) uncork() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue.signal(o.queued)
}

func (in *inbound) writeNow() {
	if !in.writing.TryLock() {
		in.uncork()
		return
	}
	defer in.writing.Unlock()
	in.mu.Lock()
	b := in.queue.take()
	in.mu.Unlock()
	_ = b.flush(in, in.t.metrics)
}

func (o *outbound) writeNow() {
	c := o.current.Load()
	if c == nil || !o.writing.TryLock() {
		o.uncork()
		return
	}
	defer o.writing.Unlock()
	o.mu.Lock()
	b := o.queue.take()
	o.mu.Unlock()
	_ = b.flush(c, o.t.metrics)
}
