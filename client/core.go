package client

import (
	"context"
	"sync"
	"time"
)

// core is what a Client's parts share: a way to the nodes, one lock, and a life that ends at Close.
type core struct {
	requester requester
	jitter    jitter

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	// mu guards closed, the routing and the dispatcher, and every line, call, shard, sender
	// and node. It is never held across I/O, encoding or a caller's function.
	mu     sync.Mutex
	closed bool
}

// after runs f under c.mu once d has passed, unless the Client is closed by then.
func (c *core) after(d time.Duration, f func()) {
	time.AfterFunc(d, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.closed {
			f()
		}
	})
}
