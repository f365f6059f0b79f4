package guard

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// A handler can refuse a hostile message, but its unmarshalers run first, and a client chooses what they are given.
// One batch could start an endless loop on every processor of every node, long before the first had overrun. So only
// half of a node's processors read such bodies at a time, and a read that hangs keeps its place. A body that gets no
// place goes to a worker.

// readPatience is how long a body waits for a place. That is far longer than a sound body takes to read.
const readPatience = time.Second

// readers has the places. If it is nil, no body needs one.
type readers struct {
	places chan struct{}
	leave  func()
	jammed atomic.Bool // a wait has been in vain, and no place has been given back since
}

func newReaders(cores int) *readers {
	if cores == 0 {
		return nil
	}
	r := &readers{places: make(chan struct{}, max(cores/2, 1))}
	r.leave = func() {
		<-r.places
		r.jammed.Store(false)
	}
	return r
}

// admit reports whether a call's body may be read in the node. The call must then be run, which gives its place back.
func (r *readers) admit(ctx context.Context, p invoke.Program, c *invoke.Call) bool {
	if r == nil || c.Role != invoke.Handler || c.Input.Stored {
		return true
	}
	h := p.HandlerOf(c)
	if !h.Unmarshals {
		return true
	}
	// A place bounds processors, and not memory. So a body with vast numbers gets none.
	if h.Vast != nil && h.Vast(c.Input.Body) || !r.enter(ctx) {
		return false
	}
	c.Input.BodyRead = r.leave
	return true
}

// enter reports whether it has got a place.
func (r *readers) enter(ctx context.Context) bool {
	select {
	case r.places <- struct{}{}:
		return true
	default:
	}
	if r.jammed.Load() {
		return false
	}
	select {
	case r.places <- struct{}{}:
		return true
	case <-time.After(readPatience):
		r.jammed.Store(true)
	case <-ctx.Done():
	}
	return false
}
