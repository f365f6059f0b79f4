package quarantine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/sandbox"
)

// A handler can refuse a hostile message, but its unmarshalers run first, and a client chooses what they are given. One
// batch could start an endless loop on every processor of every node, long before the first had overrun. So only half of
// a node's processors read such bodies at a time, and a read that hangs keeps its place. A body that gets no place is read
// in the sandbox first, where it can be killed. If it ends there it will end in the node, and needs no place.

// readPatience is how long a body waits for a place. That is far longer than a sound body takes to read.
const readPatience = time.Second

// readers has the places.
type readers struct {
	places chan struct{}
	jammed atomic.Bool // a wait has been in vain, and no place has been given back since
	leave  func()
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

// VetBody follows [Quarantine.Vet], and has the same errors. After nil the call must be run, since that gives its place back.
func (q *Quarantine) VetBody(ctx context.Context, c *Call, timeout time.Duration) error {
	if q.readers == nil || c.Role != sandbox.Handler || c.Input.Stored {
		return nil
	}
	h := q.program.Types[c.Name].Handlers[c.Part]
	if h.ReadBody == nil {
		return nil
	}
	// A place bounds processors, and not memory. So a body with vast numbers gets none.
	if (h.Vast == nil || !h.Vast(c.Input.Body)) && q.readers.enter(ctx) {
		c.Input.BodyRead = q.readers.leave
		return nil
	}
	rehearsal := c.Call
	rehearsal.BodyOnly = true
	q.isolated.Inc()
	switch err := q.pool.Run(ctx, &rehearsal, timeout); {
	case sandbox.Is(err, sandbox.Crashed):
		q.convict(c, err.(*sandbox.Failure))
		return err
	case sandbox.Is(err, sandbox.Overran):
		return err
	}
	return ctx.Err() // without a working sandbox, a sound body must still be served
}
