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
	// gatherMail is how long a mail sender lets mail gather, once that comes more than one at a time.
	gatherMail = 2 * time.Millisecond
	// A busy node lets it gather for up to gatherRounds of its rounds, until each node's parcel has about worthParcel deliveries.
	// A parcel costs as much as several of those, and in a large cluster nearly every one would otherwise travel alone.
	gatherRounds, worthParcel = 2, 8
)

// mailSender is the queue of one kind of mail, from all of a node's shards, and the goroutine that serves it.
// Kinds meet only in [credit] and in the admission queue, where each has a flow of its own. So none waits behind another.
//
// The relay's lock guards it.
type mailSender struct {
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

// senderOf starts one the first time.
func (r *relay) senderOf(kind journal.Topic) *mailSender {
	s := r.byKind[kind]
	if s == nil {
		s = &mailSender{relay: r, kind: kind, flow: admission.PromisedFlow(fmt.Sprint("mail ", kind)), wake: make(chan struct{}, 1)}
		r.byKind[kind], r.senders = s, append(r.senders, s)
		r.running.Go(func() { s.run(r.quit) })
	}
	return s
}

func (s *mailSender) run(quit context.Context) {
	window, last := newMailWindow(), time.Now()
	for {
		select {
		case <-s.wake:
		case <-quit.Done():
			return
		}
		batch, reads, full := s.fill()
		pause := pauseAfter(batch, time.Since(last))
		last = time.Now()
		if s.kind.Chained() { // Other mail has a client or a timer to pace it, and must keep up with those.
			for part := range slices.Chunk(batch, batchMail) {
				window.enter(quit, part)
				s.dispatch(part)
			}
		} else {
			s.dispatch(batch)
		}
		if reads > 0 { // What the node has no time for stays on the disk.
			_, _ = s.queue.Wait(quit, admission.Task{Flow: s.flow, Cost: reads})
		}
		if full {
			wake.Up(s.wake)
		} else if reads == 0 || pause > gatherMail {
			time.Sleep(pause)
		}
	}
}

// pauseAfter is how long the next batch gathers, if this one has for so long.
func pauseAfter(batch []*delivery, gathered time.Duration) time.Duration {
	if len(batch) < 2 {
		return 0
	}
	var longest time.Duration
	if r := batch[0].route.topic.outbox.rounds; r != nil {
		longest = gatherRounds * r.Round()
	}
	nodes := map[uint64]bool{}
	for _, d := range batch {
		nodes[d.path[byNode].who] = true
	}
	worthwhile := min(gathered, longest) * time.Duration(worthParcel*len(nodes)) / time.Duration(len(batch))
	return max(min(worthwhile, longest), gatherMail)
}

// fill takes the next batch. Backlogs take turns with the ready routes, or those that never run out of mail would keep their credit for ever.
func (s *mailSender) fill() (batch []*delivery, reads int, full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for posted := len(s.batch); !full; full = max(len(s.batch)-posted, s.reads) >= batchMail {
		b := s.nextBacklog()
		if b != nil {
			s.scan(b)
		}
		if len(s.ready) > 0 {
			rt := s.ready[0]
			s.ready[0], s.ready = nil, s.ready[1:]
			s.credit.blame(s.kind, -rt.size())
			s.resume(rt)
		} else if b == nil {
			break
		}
	}
	batch, reads, s.batch, s.reads = s.batch, s.reads, nil, 0
	return batch, reads, full
}

// dispatch must be called without the lock.
func (s *mailSender) dispatch(batch []*delivery) {
	cleared := make([]*Delivery, 0, len(batch))
	for _, d := range batch {
		if o := d.route.topic.outbox; o.forgotten.Empty() {
			cleared = append(cleared, &d.Delivery)
		} else {
			o.checkAndSend(s.deliver, d.route.Route, d.Delivery)
		}
	}
	if len(cleared) > 0 {
		s.deliver(cleared)
	}
}

// resume prepares a ready route's next delivery, or has it wait for credit.
func (s *mailSender) resume(rt *route) {
	if rt.topic.outbox.closed {
		return
	}
	to := s.hostOf(rt.To.Slice())
	p := pathOf(rt.Route, rt.kind, to, rt.backlogged)
	// A backlog would forget that there are answers to name. Without room, an inquiry names just one.
	if room, full := s.credit.room(&p); rt.holdUp.inquire && (room > 0 || rt.holdUp.hurried) {
		s.inquire(rt, &p, room)
	} else if room > 0 {
		s.pull(rt, &p, room)
	} else {
		s.awaitCredit(rt, to, full)
	}
}

// read calls f without the lock. It reports whether the shard is still there, and drops its outbox if not.
func (s *mailSender) read(o *outbox, f func() error) bool {
	s.reads++
	s.mu.Unlock()
	ok := o.session.Context().Err() == nil && f() == nil
	if s.mu.Lock(); !ok {
		s.drop(o)
	}
	return !o.closed
}

// pull reads as much of a route's mail as there is room for, and adds it to the batch.
func (s *mailSender) pull(rt *route, p *path, room int) {
	rt.more = false // mail that commits from here on sets it again
	run, more, ok := s.readRun(rt, rt.next, room)
	switch {
	case !ok:
	case len(run) == 0:
		s.proceed(rt)
	case rt.KindOf(run[0]) != p.kind():
		rt.kind, rt.more = rt.KindOf(run[0]), true
		s.enqueue(rt)
	default:
		if more {
			rt.more = true
			s.setBacklogged(rt, true)
		}
		s.prepare(rt, p, run...)
	}
}

func (s *mailSender) readRun(rt *route, first uint64, room int) (run []*pb.Mail, more, ok bool) {
	o := rt.topic.outbox
	ok = s.read(o, func() (err error) {
		run, more, err = o.session.Outbox(rt.Route, first, room/jobOverhead, room)
		return err
	})
	return run, more, ok
}
