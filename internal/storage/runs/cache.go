package runs

import (
	"sync"
	"sync/atomic"
)

// A slot holds a page for as long as the cache lets it. It lies in the page above, so a hit takes no lock and no search.
type slot = atomic.Pointer[page]

// cache bounds the memory of the pages in slots. They leave in the order that they came, but one that was used again goes round once more.
type cache struct {
	mu           sync.Mutex
	queue        []*slot
	bytes, limit int64
}

func (c *cache) put(at *slot, p *page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at.CompareAndSwap(nil, p) {
		c.queue, c.bytes = append(c.queue, at), c.bytes+p.bytes()
		c.trim()
	}
}

func (c *cache) resize(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
	c.trim()
}

func (c *cache) trim() {
	for spared := len(c.queue); c.bytes > c.limit; spared-- {
		at := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		if at.Load().used.Swap(false) && spared > 0 {
			c.queue = append(c.queue, at)
		} else {
			c.bytes -= at.Swap(nil).bytes()
		}
	}
}
