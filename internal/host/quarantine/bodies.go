package quarantine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A handler can refuse a hostile message, but its unmarshalers run first, and a client chooses what they are given. One
// batch could start an endless loop on every processor of every node, long before the first had overrun. So only half of
// a node's processors read such bodies at a time, and a read that hangs keeps its place. A body that gets no place is read
// in the sandbox first, where it can be killed. If it ends there it will end in the node, and needs no place.
//
// A program may take long to start, and sound bodies must not wait for that. So until the sandbox is ready they go on
// trying for a place, and a handler may read one body at a time in a spare one: it is not to blame for those that are held.
// The spares leave one processor over, so that the node lives if all hang. Only a node with two has none to leave.

const (
	// readPatience is how long a body waits for a place. That is far longer than a sound body takes to read.
	readPatience = time.Second
	// readRetry is how often it tries again, while the sandbox starts.
	readRetry = 20 * time.Millisecond
	// standByEvery is how often the sandbox is woken while the places are jammed. An idle one ends after twice that.
	standByEvery = 5 * time.Second
)

// readers has the places.
type readers struct {
	places     chan struct{}
	spares     chan struct{}
	jammed     atomic.Bool // a wait has been in vain, and no place has been given back since
	standingBy atomic.Bool
	byHandler  sync.Map // of *atomic.Int32, by *app.Handler: its reads that are under way
}

func newReaders(cores int) *readers {
	if cores == 0 {
		return nil
	}
	places := max(cores/2, 1)
	return &readers{places: make(chan struct{}, places), spares: make(chan struct{}, max(cores-places-1, 1))}
}

func (r *readers) readsOf(h *app.Handler) *atomic.Int32 {
	reads, known := r.byHandler.Load(h)
	if !known {
		reads, _ = r.byHandler.LoadOrStore(h, new(atomic.Int32))
	}
	return reads.(*atomic.Int32)
}

// placed counts a read that has got a place, and returns what ends it.
func (r *readers) placed(h *app.Handler) (leave func()) {
	reads := r.readsOf(h)
	reads.Add(1)
	return func() {
		reads.Add(-1)
		<-r.places
		r.jammed.Store(false)
	}
}

// retry returns what ends a read, or nil if none may begin yet.
func (r *readers) retry(h *app.Handler) (leave func()) {
	select {
	case r.places <- struct{}{}:
		return r.placed(h)
	default:
	}
	reads := r.readsOf(h)
	if !reads.CompareAndSwap(0, 1) {
		return nil
	}
	select {
	case r.spares <- struct{}{}:
		return func() {
			reads.Add(-1)
			<-r.spares
		}
	default:
		reads.Add(-1)
		return nil
	}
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
	if !h.Unmarshals {
		return nil
	}
	// A place bounds processors, and not memory. So a body with vast numbers gets none.
	if (h.Vast == nil || !h.Vast(c.Input.Body)) && q.admitBody(ctx, c, h) {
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

// admitBody reports whether a body may be read in the node at once. If not, the sandbox is ready for it, or ctx has ended.
func (q *Quarantine) admitBody(ctx context.Context, c *Call, h *app.Handler) bool {
	if q.readers.enter(ctx) {
		c.Input.BodyRead = q.readers.placed(h)
		return true
	}
	q.standBy()
	for {
		err := q.pool.Ready(ctx, startPatience[0])
		if err == nil || ctx.Err() != nil {
			return false
		}
		if c.Input.BodyRead = q.readers.retry(h); c.Input.BodyRead != nil || err != sandbox.ErrStarting { // then there is no sandbox to wait for
			return true
		} else if !wake.After(ctx, readRetry) {
			return false
		}
	}
}

// standBy keeps the sandbox running while the places are jammed, since hung reads may have the spares too.
func (q *Quarantine) standBy() {
	if r := q.readers; q.pool != nil && r.standingBy.CompareAndSwap(false, true) {
		go func() {
			defer r.standingBy.Store(false)
			for wake.After(q.life, standByEvery) && r.jammed.Load() {
				_ = q.pool.Ready(q.life, 0)
			}
		}()
	}
}
