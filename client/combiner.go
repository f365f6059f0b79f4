package client

import "sync"

// combiner is a lock for which at most one goroutine ever queues. Those that come
// while it waits leave their work with it, and it does all of that when it gets in.
//
// A mutex passes from waiter to waiter, and on a busy machine each must first be
// given a processor. That is milliseconds a turn, however short the turn is. When
// thousands of answers and timers come at once, as at a heal, the queue is then seconds
// long, and stays so. Here the whole queue costs one such wait.
type combiner struct {
	inside sync.Mutex

	mu   sync.Mutex
	next *party // nil unless its leader is waiting to get inside
}

// party is the work that one goroutine will do for all.
type party struct {
	work []func()
	done chan struct{}
}

// do runs f while no other runs, and returns after it. As f may be run by another
// goroutine, along with theirs, it must not block.
func (c *combiner) do(f func()) {
	if c.inside.TryLock() {
		defer c.inside.Unlock()
		f()
		return
	}
	p, leads := c.join(f)
	if !leads {
		<-p.done
		return
	}
	defer close(p.done)
	c.inside.Lock()
	defer c.inside.Unlock()

	c.mu.Lock()
	c.next = nil
	c.mu.Unlock()
	for _, f := range p.work {
		f()
	}
}

func (c *combiner) join(f func()) (p *party, leads bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if leads = c.next == nil; leads {
		c.next = &party{done: make(chan struct{})}
	}
	c.next.work = append(c.next.work, f)
	return c.next, leads
}
