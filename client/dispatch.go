package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// dispatcher takes messages from when their callers hand them over until they are answered.
type dispatcher struct {
	*core
	routing *routing
	waitOut []Code

	inbox      inbox
	backlog    *backlog
	delivering int       // goroutines that are calling done functions
	broken     []*shard  // those with an open breaker that something waits for
	stirred    []*sender // those that may have something to send
}

// wake queues all the lines and then sends what can be sent, so that they leave in batches.
func (d *dispatcher) wake(lines ...*line) {
	d.routing.refreshRoutes()
	for _, l := range lines {
		d.queue(l)
	}
	d.dispatch()
}

// queue has a line wait for its turn, if it has something to send and does not already.
func (d *dispatcher) queue(l *line) {
	l.overlaps = d.requester.chains()
	d.noteGap(l)
	if l.queued && l.shard.sender.mayOvertake(l) {
		l.shard.sender.oldestFirst.note(l)
	}
	// A busy actor's line always has a place in turn. Its retry must not wait for that, behind the whole backlog.
	waitsInTurn := l.queued && (l.failures == 0 || l.shard.breaker.open)
	if waitsInTurn || l.retrying || l.sendable() == nil {
		return
	}
	sh := d.routing.find(l.slice)
	l.shard = sh
	d.backlog.room.charge(l, &sh.sender.share)
	switch {
	case sh.breaker.open:
		d.backlog.room.setStalled(l, true)
		l.queued, sh.lines = true, append(sh.lines, l)
		d.pollLater(sh)
		return
	case l.failures > 0:
		l.retrying, sh.sender.retries = true, append(sh.sender.retries, l)
	default:
		l.queued = true
		sh.sender.push(sh, l)
	}
	d.stir(sh.sender)
}

// stir notes that a sender may have something to send at the next dispatch.
func (d *dispatcher) stir(s *sender) {
	if !slices.Contains(d.stirred, s) {
		d.stirred = append(d.stirred, s)
	}
}

// dispatch starts every request that is due.
func (d *dispatcher) dispatch() {
	if d.closed {
		return
	}
	d.followRoutes()
	now := time.Now()
	for _, s := range d.stirred {
		b, again := s.next(now)
		for ; b != nil; b, again = s.next(now) {
			d.start(s, b)
		}
		if !again.IsZero() && !again.Equal(s.alarm) {
			s.alarm = again
			d.after(again.Sub(now), func() {
				d.stir(s)
				d.dispatch()
			})
		}
	}
	d.stirred = d.stirred[:0]
}

// start sends a batch by the node that suits its first message, or of retries the one that has
// failed most. There is always one that has failed only once, and it would lead all to the host again.
func (d *dispatcher) start(s *sender, b *batch) {
	leader, failures := b.calls[0].line, 0
	b.attempt = d.requester.requests.Add(1)
	for i, k := range b.calls {
		k.settles, k.sent = d.wantsSettled(k), api.Sent{Attempt: b.attempt, Place: uint64(i)}
		if b.retry && k.line.failures > failures && !k.refusedByHost {
			leader, failures = k.line, k.line.failures
		}
	}
	n := d.routing.pick(d.routing.find(leader.slice), failures)
	s.direct = s.direct || n.sender == s || n.detours == s
	unreached := !s.direct && s != d.routing.hostless
	relays := n.seed && len(d.routing.nodes) > 0 && (unreached || !slices.Contains(d.routing.nodes, n) || d.routing.mostlyLost())
	s.balanced = relays || n.keepsNone() || d.requester.ownTransport == nil // the caller's may keep no connections
	var q handshakeQueue
	if s.balanced {
		q = handshakeQueue{s, b.retry}
	}
	wanted := &need{handshake: n.handshake(q), connecting: &s.connecting}
	if b.retry { // it may be trying a node that is gone, which is no reason to hold first attempts back
		wanted.connecting = new(atomic.Int32)
	}
	ctx := n.silence.chosen(d.ctx)
	d.routing.lookLater()
	d.workers.Go(func() { d.request(ctx, s, b, n, wanted) })
}

// followRoutes has what waits follow the routing's changes.
func (d *dispatcher) followRoutes() {
	done := d.routing.changes
	d.routing.changes = changes{}
	d.backlog.room.divide(len(d.routing.nodes))
	for _, s := range done.stirred {
		d.stir(s)
	}
	for _, sh := range done.regained {
		d.resume(sh)
	}
	for _, sh := range done.dissolved {
		d.dissolve(sh)
	}
}

// dissolve hands what waits for a shard to those that have replaced it.
func (d *dispatcher) dissolve(sh *shard) {
	sh.sender.suspend(sh)
	sh.resumeReads(len(sh.reads), true)
	for len(sh.lines) > 0 {
		l := pop(&sh.lines)
		l.queued, l.failures = false, 0
		d.queue(l)
	}
}
