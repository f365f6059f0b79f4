package host

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/wake"
)

const (
	// maxReceivers have deliveries under way from one shard. Receivers are counted
	// and not deliveries, so that a slow one takes one place however many senders it has.
	maxReceivers = 1024
	// sharedDeliveries are divided among the receivers that have several senders.
	sharedDeliveries = 512
	// trimEvery lets many deliveries share the entry that trims them.
	trimEvery = 250 * time.Millisecond

	firstRetry = 50 * time.Millisecond
	lastRetry  = 3 * time.Second
	// keepBytes is the most mail that a waiting route keeps in memory.
	keepBytes = 1 << 10
)

// relay carries a shard's committed mail to its receivers.
//
// Each route has at most one delivery under way, which starts at its oldest
// mail, and backs off on its own: a stuck receiver delays nobody else's mail.
// The outbox on disk is the queue. Memory only spares the common case a read.
type relay struct {
	*shard
	wake chan struct{}

	mu        sync.Mutex
	scanned   bool // every route with mail on the disk is in routes
	routes    map[journal.Route]*route
	ready     []*route
	receivers map[ident.Actor]receiver
	served    int                          // receivers with a delivery under way
	sought    int                          // receivers with several routes
	delivered []journal.Delivered          // and not yet trimmed
	asleep    map[context.Context][]*route // until that ends; see Receipt.Futile
}

// receiver counts an actor's routes that are ready or under way, and holds back
// those that would be too many.
type receiver struct {
	routes   int
	underWay int
	held     []*route
}

func (to receiver) wanted() int { return to.routes + len(to.held) }

// route is the mail from one sender to one receiver. It is always in ready,
// held back, under way, waiting for a retry, or asleep.
type route struct {
	journal.Route
	next     uint64     // mail before this number is delivered
	run      []*pb.Mail // the oldest that is not, if it is in memory
	more     bool       // the disk may have mail after run
	failures int
}

func newRelay(sh *shard) *relay {
	return &relay{
		shard: sh, wake: make(chan struct{}, 1),
		routes: map[journal.Route]*route{}, receivers: map[ident.Actor]receiver{}, asleep: map[context.Context][]*route{},
	}
}

// post announces committed mail, or with nil that the disk has some.
func (r *relay) post(key journal.Route, mail *pb.Mail) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rt := r.routes[key]
	if rt != nil {
		rt.more = true
		return
	}
	rt = &route{Route: key, more: true}
	if r.scanned && mail != nil { // then nothing older is waiting
		rt.next = mail.Number
		waits := r.served+len(r.ready) >= maxReceivers || r.receivers[key.To].routes >= r.share()
		if !waits || len(mail.Body) <= keepBytes {
			rt.run, rt.more = []*pb.Mail{mail}, false
		}
	}
	r.routes[key] = rt
	r.enqueue(rt)
}

// share is how many of one receiver's routes may be ready or under way.
func (r *relay) share() int { return fairShare(sharedDeliveries, r.sought) }

func (r *relay) enqueue(rt *route) {
	to := r.receivers[rt.To]
	if to.wanted() == 1 {
		r.sought++
	}
	if len(to.held) == 0 && to.routes < r.share() {
		to.routes++
		r.ready = append(r.ready, rt)
		wake.Up(r.wake)
	} else {
		to.held = append(to.held, rt)
	}
	r.receivers[rt.To] = to
}

// makeRoom ends a delivery, and readies the routes that have waited longest for its receiver.
func (r *relay) makeRoom(actor ident.Actor) {
	to := r.receivers[actor]
	if to.underWay--; to.underWay == 0 {
		r.served--
	}
	if to.routes--; to.wanted() == 1 {
		r.sought--
	}
	for ; len(to.held) > 0 && to.routes < r.share(); to.routes++ {
		r.ready = append(r.ready, to.held[0])
		to.held[0], to.held = nil, to.held[1:]
	}
	if to.routes == 0 {
		delete(r.receivers, actor)
	} else {
		r.receivers[actor] = to
	}
}

func (r *relay) run() {
	if r.session.Routes(func(key journal.Route) { r.post(key, nil) }) != nil {
		return
	}
	r.mu.Lock()
	r.scanned = true
	r.mu.Unlock()

	var trim <-chan time.Time
	outbox := admission.Puller{Queue: r.Queue}
	for {
		select {
		case <-r.wake:
		case <-trim:
			trim = nil
			r.trim()
		case <-r.session.Context().Done():
			return
		}
		for rt, onDisk := r.take(); rt != nil; rt, onDisk = r.take() {
			if !outbox.Next(r.session.Context()) {
				return
			}
			if onDisk {
				var err error
				if rt.run, err = r.session.Outbox(rt.Route, rt.next); err != nil {
					return
				}
			}
			r.dispatch(rt, onDisk)
		}
		if trim == nil && r.busy() {
			trim = time.After(trimEvery)
		}
	}
}

func (r *relay) busy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.served+len(r.delivered) > 0
}

// take hands out a ready route, and says whether its mail must be read.
func (r *relay) take() (rt *route, onDisk bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.ready) == 0 || r.served >= maxReceivers {
		return nil, false
	}
	rt, r.ready[0], r.ready = r.ready[0], nil, r.ready[1:]
	to := r.receivers[rt.To]
	if to.underWay++; to.underWay == 1 {
		r.served++
	}
	r.receivers[rt.To] = to
	if onDisk = rt.run == nil; onDisk {
		rt.more = false // mail that commits from here on sets it again
	}
	return rt, onDisk
}

func (r *relay) dispatch(rt *route, onDisk bool) {
	if len(rt.run) == 0 {
		r.settle(rt, Receipt{}, false)
		return
	}
	d := &Delivery{Route: rt.Route, Mail: rt.run, BackupEpoch: r.session.BackupEpoch()}
	r.Deliver(d, func(receipt Receipt) { r.settle(rt, receipt, onDisk) })
}

// settle ends a delivery, and decides what becomes of its route.
func (r *relay) settle(rt *route, receipt Receipt, onDisk bool) {
	r.session.SeeBackupEpoch(receipt.BackupEpoch)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.makeRoom(rt.To)
	if len(r.ready) > 0 {
		wake.Up(r.wake)
	}
	rt.more = rt.more || onDisk // the read may have been cut short
	if saved := min(receipt.Saved, len(rt.run)); saved > 0 {
		r.metrics.delivered.Add(float64(saved))
		r.delivered = append(r.delivered, journal.Delivered{Route: rt.Route, First: rt.run[0].Number, Count: saved})
		rt.next, rt.run, rt.failures = rt.run[saved-1].Number+1, rt.run[saved:], 0
	}

	switch {
	case len(rt.run) > 0:
		r.retry(rt, receipt.Futile)
	case rt.more:
		rt.run = nil
		r.enqueue(rt)
	default:
		delete(r.routes, rt.Route)
	}
}

func (r *relay) retry(rt *route, futile context.Context) {
	if len(rt.run) > 1 || len(rt.run[0].Body) > keepBytes {
		rt.run = nil
	}
	if futile != nil {
		r.sleep(rt, futile)
		return
	}
	delay := min(firstRetry<<min(rt.failures, 8), lastRetry)
	rt.failures++
	time.AfterFunc(r.Env.Jitter(delay), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.enqueue(rt)
	})
}

// sleep sets a route aside until its receiver's shard is back. A long cut leaves a node
// with a route for every sender, and meanwhile they cost it nothing but their memory.
func (r *relay) sleep(rt *route, until context.Context) {
	rt.failures = stuckAfter // for the gauge, since it will fail no more while it sleeps
	if r.asleep[until] = append(r.asleep[until], rt); len(r.asleep[until]) > 1 {
		return
	}
	// The routes wake when until or the session ends. Whichever is first, the hook on
	// the other is removed, since that may last far longer.
	over, end := context.WithCancel(until)
	forget := context.AfterFunc(r.session.Context(), end)
	context.AfterFunc(over, func() {
		forget()
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, rt := range r.asleep[until] {
			rt.failures = 0
			r.enqueue(rt)
		}
		delete(r.asleep, until)
	})
}

func (r *relay) trim() {
	r.mu.Lock()
	delivered := r.delivered
	r.delivered = nil
	r.mu.Unlock()
	if len(delivered) > 0 {
		r.session.Trim(delivered)
	}
}
