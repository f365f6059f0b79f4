package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const (
	// batchMail is how many deliveries, or reads for them, make a batch full.
	batchMail = 128
	// gatherMail is how long a courier lets mail gather, once that comes more than one at a time.
	gatherMail = 2 * time.Millisecond
)

// courier is the queue of one kind of mail, from all of a node's shards, and the goroutine that serves it.
// Kinds meet only in [credit] and in the admission queue, where each has a flow of its own. So none waits behind another.
//
// The relay's lock guards it.
type courier struct {
	*relay
	kind journal.Topic
	flow admission.Flow
	wake chan struct{}

	batch    []*delivery // have their credit and their mail
	ready    []*route    // active, with mail to be read
	backlogs []*backlog  // take turns
	nextTurn int         // in those
	reads    int         // that the admission queue has yet to be paid for
}

// courierOf starts one the first time.
func (r *relay) courierOf(kind journal.Topic) *courier {
	c := r.byKind[kind]
	if c == nil {
		c = &courier{relay: r, kind: kind, flow: admission.PromisedFlow(fmt.Sprint("mail ", kind)), wake: make(chan struct{}, 1)}
		r.byKind[kind], r.couriers = c, append(r.couriers, c)
		r.running.Go(func() { c.run(r.quit) })
	}
	return c
}

func (c *courier) run(quit context.Context) {
	window := newMailWindow()
	for {
		select {
		case <-c.wake:
		case <-quit.Done():
			return
		}
		batch, reads, full := c.fill()
		if c.kind.Chained() { // Other mail has a client or a timer to pace it, and must keep up with those.
			for part := range slices.Chunk(batch, batchMail) {
				window.enter(quit, part)
				c.dispatch(part)
			}
		} else {
			c.dispatch(batch)
		}
		if reads > 0 { // What the node has no time for stays on the disk.
			_, _ = c.queue.Wait(quit, admission.Task{Flow: c.flow, Cost: reads})
		}
		if full {
			wake.Up(c.wake)
		} else if len(batch) > 1 && reads == 0 {
			time.Sleep(gatherMail)
		}
	}
}

// fill takes the next batch. Backlogs take turns with the ready routes, or those that never run out of mail would keep their credit for ever.
func (c *courier) fill() (batch []*delivery, reads int, full bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for posted := len(c.batch); !full; full = max(len(c.batch)-posted, c.reads) >= batchMail {
		b := c.nextBacklog()
		if b != nil {
			c.scan(b)
		}
		if len(c.ready) > 0 {
			rt := c.ready[0]
			c.ready[0], c.ready = nil, c.ready[1:]
			c.credit.blame(c.kind, -rt.size())
			c.resume(rt)
		} else if b == nil {
			break
		}
	}
	batch, reads, c.batch, c.reads = c.batch, c.reads, nil, 0
	return batch, reads, full
}

// dispatch must be called without the lock.
func (c *courier) dispatch(batch []*delivery) {
	cleared := make([]*Delivery, 0, len(batch))
	for _, d := range batch {
		if o := d.route.topic.outbox; o.forgotten.Empty() {
			cleared = append(cleared, &d.Delivery)
		} else {
			o.checkAndSend(c.deliver, d.route.Route, d.Delivery)
		}
	}
	if len(cleared) > 0 {
		c.deliver(cleared)
	}
}

// resume prepares a ready route's next delivery, or has it wait for credit.
func (c *courier) resume(rt *route) {
	if rt.topic.outbox.closed {
		return
	}
	to := c.hostOf(rt.To.Slice())
	p := pathOf(rt.Route, rt.kind, to, rt.backlogged)
	// A backlog would forget that there are answers to name. Without room, an inquiry names just one.
	if room, full := c.credit.room(&p); rt.holdUp.inquire && (room > 0 || rt.holdUp.hurried) {
		c.inquire(rt, &p, room)
	} else if room > 0 {
		c.pull(rt, &p, room)
	} else {
		c.awaitCredit(rt, to, full)
	}
}

// read calls f without the lock. It reports whether the shard is still there, and drops its outbox if not.
func (c *courier) read(o *outbox, f func() error) bool {
	c.reads++
	c.mu.Unlock()
	ok := o.session.Context().Err() == nil && f() == nil
	if c.mu.Lock(); !ok {
		c.drop(o)
	}
	return !o.closed
}

// pull reads as much of a route's mail as there is room for, and adds it to the batch.
func (c *courier) pull(rt *route, p *path, room int) {
	rt.more = false // mail that commits from here on sets it again
	run, more, ok := c.readRun(rt, rt.next, room)
	switch {
	case !ok:
	case len(run) == 0:
		c.proceed(rt)
	case rt.KindOf(run[0]) != p.kind():
		rt.kind, rt.more = rt.KindOf(run[0]), true
		c.enqueue(rt)
	default:
		if more {
			rt.more = true
			c.setBacklogged(rt, true)
		}
		c.prepare(rt, p, run...)
	}
}

func (c *courier) readRun(rt *route, first uint64, room int) (run []*pb.Mail, more, ok bool) {
	o := rt.topic.outbox
	ok = c.read(o, func() (err error) {
		run, more, err = o.session.Outbox(rt.Route, first, room/jobOverhead, room)
		return err
	})
	return run, more, ok
}
