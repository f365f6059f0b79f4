package host

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const (
	// trimEvery lets many deliveries share the entry that trims them.
	trimEvery = 250 * time.Millisecond

	// The back-off of a route whose receiver's handler fails. One that was refused
	// for overload waits no longer than a queue would have kept it: [admission.MaxWait].
	firstRetry = 50 * time.Millisecond
	lastRetry  = 3 * time.Second
)

// relay carries the committed mail of all a node's shards to its receivers.
//
// The outbox on disk is the queue, and memory holds only what [credit] allows. New mail that has credit leaves
// with its [mailSender]'s next batch. The rest is forgotten, but for a mark in a [backlog], and is
// pulled from the disk when there is credit, and time in the admission queue.
//
// Each route has at most one delivery under way, which starts at its oldest mail. That is
// all that order needs, and the receiver ignores repeats. So a route may be forgotten at any time.
type relay struct {
	deliver   func([]*Delivery)
	hostOf    func(ident.Slice) ident.Node
	jitter    func(time.Duration) time.Duration
	queue     *admission.Queue
	delivered prometheus.Counter
	quit      context.Context
	running   sync.WaitGroup // the mail senders

	mu      sync.Mutex
	credit  credit
	senders []*mailSender
	byKind  map[journal.Topic]*mailSender
}

func newRelay(quit context.Context, c Config, delivered prometheus.Counter) *relay {
	return &relay{
		deliver: c.Deliver, hostOf: c.HostOf, jitter: c.Env.Jitter, queue: c.Queue, delivered: delivered,
		quit: quit, credit: newCredit(c.Memory), byKind: map[journal.Topic]*mailSender{},
	}
}

// post announces committed mail.
func (r *relay) post(o *outbox, sent journal.Sent) {
	key, kind, to := sent.Route, sent.KindOf(sent.Mail), r.hostOf(sent.To.Slice())
	p := pathOf(key, kind, to, false)
	r.mu.Lock()
	defer r.mu.Unlock()
	rt := o.routes[key]
	if o.closed || !o.open || rt != nil && sent.Number < rt.next { // a read will come upon it, or has
		return
	} else if rt != nil && rt.active {
		if !rt.more {
			rt.kind, rt.more = kind, true
		}
		if sent.Ending != 0 {
			r.hurry(rt)
		}
		return
	}

	t := o.topic(key.Topic)
	room, full := r.credit.room(&p)
	if room <= 0 && kind == key.Topic {
		r.mark(t, key, to, full)
		return
	}
	oldest := rt != nil && sent.Number == rt.next || rt == nil && (sent.Number == 1 || !t.marked(key.From.Slice()))
	rt = r.activate(t, key, kind)
	switch {
	case room <= 0:
		r.awaitCredit(rt, to, full)
	case !oldest || len(sent.Body) > room: // only a mail sender may pass the limits, by one piece at a time
		r.enqueue(rt)
	default:
		rt.more = false
		r.prepare(rt, &p, sent.Mail)
	}
}

// awaitCredit leaves an active route to a backlog. But one that is filed under another kind's topic
// would there wait behind all of that kind, so it looks again after a pause.
func (r *relay) awaitCredit(rt *route, to ident.Node, full level) {
	if rt.kind != rt.Topic {
		rt.failures = 0
		r.retry(rt, nil)
		return
	}
	r.mark(rt.topic, rt.Route, to, full)
	r.deactivate(rt)
}

// activate takes charge of all of a route's mail.
func (r *relay) activate(t *topic, key journal.Route, kind journal.Topic) *route {
	rt := t.outbox.routes[key]
	if rt == nil {
		rt = &route{Route: key, topic: t}
		t.outbox.routes[key] = rt
		r.credit.charge(rt.size())
	}
	rt.active, rt.more, rt.kind = true, true, kind
	return rt
}

// deactivate is for a route that has no more mail, or whose slice is marked.
func (r *relay) deactivate(rt *route) {
	r.setBacklogged(rt, false)
	rt.holdUp = holdUp{} // it hears of no answers from here on
	if rt.active = false; rt.untrimmed == 0 {
		delete(rt.topic.outbox.routes, rt.Route)
		r.credit.charge(-rt.size())
		r.signal()
	}
}

func (r *relay) setBacklogged(rt *route, is bool) {
	if rt.backlogged == is {
		return
	}
	if rt.backlogged = is; is {
		rt.topic.backlogged++
	} else {
		rt.topic.backlogged--
	}
	rt.topic.noteProgress()
}

func (r *relay) enqueue(rt *route) {
	s := r.senderOf(rt.kind)
	s.ready = append(s.ready, rt)
	r.credit.blame(s.kind, rt.size())
	wake.Up(s.wake)
}

// signal tells the backlogs that there may be credit.
func (r *relay) signal() {
	for _, s := range r.senders {
		if len(s.backlogs) > 0 {
			wake.Up(s.wake)
		}
	}
}

// delivery is what the relay remembers of one that is under way.
type delivery struct {
	Delivery
	route   *route
	path    path
	bytes   int
	first   uint64 // the number of its first piece
	pieces  int
	answers bool // some of those are
	began   time.Time
	only    [1]*pb.Mail // room for the usual run
}

// prepare takes the credit for a delivery, and adds it to its mail sender's batch.
func (r *relay) prepare(rt *route, p *path, run ...*pb.Mail) {
	d := &delivery{Delivery: rt.delivery(p.kind()), route: rt, path: *p, first: run[0].Number, pieces: len(run), began: time.Now()}
	d.Mail, d.Done = append(d.only[:0], run...), func(receipt Receipt) { r.settle(d, receipt) }
	for _, m := range run {
		d.bytes += jobOverhead + len(m.Body)
		d.answers = d.answers || m.Ending != 0
	}
	rt.next = d.first
	r.credit.hold(p, d.bytes)
	s := r.senderOf(p.kind())
	if s.batch = append(s.batch, d); len(s.batch) == 1 {
		wake.Up(s.wake)
	}
}

// settle ends a delivery, and decides what becomes of its route.
func (r *relay) settle(d *delivery, receipt Receipt) {
	rt, o := d.route, d.route.topic.outbox
	o.session.SeeBackupEpoch(receipt.BackupEpoch)
	took := time.Since(d.began)
	r.mu.Lock()
	defer r.mu.Unlock()
	saved := min(receipt.Saved, d.pieces)
	if saved > 0 && !o.closed {
		r.delivered.Add(float64(saved))
		rt.next, rt.failures = d.first+uint64(saved), 0
		rt.untrimmed++
		r.credit.charge(trimSize)
		o.delivered = append(o.delivered, journal.Delivered{Route: rt.Route, First: d.first, Count: saved})
		wake.Up(o.trims)
	}
	r.credit.noteTime(&d.path, took)
	mayHaveAnswers := d.answers || rt.more
	rt.more = rt.more || saved < d.pieces

	if saved < d.pieces && receipt.Busy && receipt.Futile == nil {
		// It keeps its credit meanwhile, or other mail would take its place only to be refused too.
		r.after(r.backOff(rt, admission.MaxWait), func() {
			if r.release(d); !o.closed {
				r.enqueue(rt)
			}
		})
		return
	}
	switch r.release(d); {
	case o.closed:
	case saved == d.pieces:
		r.proceed(rt)
	case receipt.Futile == nil:
		r.holdUp(rt, d.first+uint64(saved), mayHaveAnswers)
	default:
		r.retry(rt, receipt.Futile)
	}
}

func (r *relay) release(d *delivery) {
	r.credit.hold(&d.path, -d.bytes)
	r.signal()
}

// proceed is for a route that has delivered all that it had read.
func (r *relay) proceed(rt *route) {
	if rt.more {
		r.enqueue(rt)
	} else {
		r.deactivate(rt)
	}
}

func (r *relay) backOff(rt *route, longest time.Duration) time.Duration {
	rt.failures++
	return r.jitter(min(firstRetry<<min(rt.failures-1, 8), longest))
}

// after calls f under the lock.
func (r *relay) after(delay time.Duration, f func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		f()
	})
}

// retry has a route that failed wait without credit: for its back-off, or
// else until futile ends. It waits on the disk if too many wait in memory. It returns the back-off's timer, if there is one.
func (r *relay) retry(rt *route, futile context.Context) *time.Timer {
	o := rt.topic.outbox
	var asleep *sleep
	if futile != nil {
		asleep = r.sleepUntil(o, futile)
	}
	if !r.credit.mayIdle() {
		r.putOff(rt.topic, rt.Route, futile == nil)
		r.deactivate(rt)
		return nil
	}
	r.setBacklogged(rt, false)
	r.setIdle(rt, true)
	if asleep != nil {
		asleep.routes, rt.failures = append(asleep.routes, rt), stuckAfter // for the gauge, since it will fail no more
		return nil
	}
	return r.after(r.backOff(rt, lastRetry), func() {
		if !o.closed {
			r.setIdle(rt, false)
			r.enqueue(rt)
		}
	})
}

func (r *relay) setIdle(rt *route, is bool) {
	if rt.idle && !is {
		r.credit.idle -= rt.size()
		r.credit.failed -= rt.size()
	} else if is && !rt.idle {
		r.credit.idle += rt.size()
		r.credit.failed += rt.size()
	}
	rt.idle = is
}

// putOff marks a route's slice as deferred, and if told to, has it scanned after the longest back-off.
func (r *relay) putOff(t *topic, key journal.Route, timed bool) {
	if t.deferred.add(key.From.Slice()); timed && t.timer == nil {
		t.timer = r.after(r.jitter(lastRetry), func() {
			if t.timer = nil; !t.outbox.closed {
				r.takeUp(t)
			}
		})
	}
}

// takeUp makes a backlog of what a topic has deferred.
func (r *relay) takeUp(t *topic) {
	for slice, ok := t.deferred.takeAfter(0); ok; slice, ok = t.deferred.takeAfter(slice) {
		r.markSlice(t, slice)
	}
}

// sleepUntil returns the list of routes that wake when a shard is back. So does all deferred mail.
func (r *relay) sleepUntil(o *outbox, back context.Context) *sleep {
	if s := o.asleep[back]; s != nil {
		return s
	}
	s := new(sleep)
	o.asleep[back] = s
	// Whichever of the two ends first, the hook on the other is removed, since that may last far longer.
	over, end := context.WithCancel(back)
	forget := context.AfterFunc(o.session.Context(), end)
	context.AfterFunc(over, func() {
		forget()
		r.mu.Lock()
		defer r.mu.Unlock()
		if delete(o.asleep, back); o.closed {
			return
		}
		for _, rt := range s.routes {
			rt.failures = 0
			r.setIdle(rt, false)
			r.setBacklogged(rt, true)
			r.enqueue(rt)
		}
		for _, name := range slices.Sorted(maps.Keys(o.topics)) {
			r.takeUp(o.topics[name])
		}
	})
	return s
}

// trimSize is the memory of a run that is delivered and not yet trimmed.
const trimSize = 128

// serve finds the mail that a shard's earlier hosts left, and then trims what is delivered, until the session ends.
func (r *relay) serve(o *outbox, forgotten *journal.Forgotten) {
	ctx := o.session.Context()
	r.whileOpen(o, func() { o.forgotten, o.open = forgotten, true })
	err := o.session.Topics(func(name journal.Topic, slice ident.Slice) {
		r.whileOpen(o, func() { r.markSlice(o.topic(name), slice) })
	})
	r.whileOpen(o, func() { o.surveyed = err == nil })
	for {
		select {
		case <-o.trims:
		case <-ctx.Done():
		}
		if !wake.After(ctx, trimEvery) {
			break
		}
		r.trim(o)
	}
	r.whileOpen(o, func() { r.drop(o) })
	o.awaitChecks()
}

func (r *relay) whileOpen(o *outbox, f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !o.closed {
		f()
	}
}

func (r *relay) trim(o *outbox) {
	var runs []journal.Delivered
	r.whileOpen(o, func() { runs, o.delivered = o.delivered, nil })
	o.session.Trim(runs)
	r.whileOpen(o, func() {
		o.trimmings++
		for _, run := range runs {
			rt := o.routes[run.Route]
			if rt.untrimmed--; !rt.active {
				r.deactivate(rt)
			}
		}
		r.credit.charge(-trimSize * len(runs))
		r.signal()
	})
}

// drop gives back all that an outbox holds, but for the credit of its deliveries under way.
func (r *relay) drop(o *outbox) {
	if o.closed {
		return
	}
	o.closed = true
	for _, rt := range o.routes {
		r.setIdle(rt, false)
		r.credit.charge(-rt.size() - trimSize*rt.untrimmed)
	}
	for _, t := range o.topics {
		for _, b := range t.backlogs {
			r.dropBacklog(b)
		}
	}
	o.routes, o.delivered = nil, nil
	r.signal()
}

// count is how many of a shard's routes in memory match.
func (r *relay) count(o *outbox, match func(*route) bool) (n int) {
	r.whileOpen(o, func() {
		for _, rt := range o.routes {
			if match(rt) {
				n++
			}
		}
	})
	return n
}
