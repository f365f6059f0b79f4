package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// wake queues all the lines and then sends what can be sent, so that they leave in batches.
func (c *Client) wake(lines ...*line) {
	c.refreshRoutes()
	for _, l := range lines {
		c.queue(l)
	}
	c.dispatch()
}

// queue has a line wait for its turn, if it has something to send and does not already.
func (c *Client) queue(l *line) {
	l.overlaps = c.requester.chains()
	c.noteGap(l)
	if l.queued && l.shard.sender.mayOvertake(l) {
		l.shard.sender.oldestFirst.note(l)
	}
	if l.queued || l.sendable() == nil {
		return
	}
	sh := c.routing.find(l.slice)
	l.queued, l.shard = true, sh
	c.backlog.room.charge(l, &sh.sender.share)
	switch {
	case sh.breaker.open:
		c.backlog.room.setStalled(l, true)
		sh.lines = append(sh.lines, l)
		c.pollLater(sh)
		return
	case l.failures > 0:
		sh.sender.retries = append(sh.sender.retries, l)
	default:
		sh.sender.push(sh, l)
	}
	c.stir(sh.sender)
}

// stir notes that a sender may have something to send at the next dispatch.
func (c *Client) stir(s *sender) {
	if !slices.Contains(c.stirred, s) {
		c.stirred = append(c.stirred, s)
	}
}

// dispatch starts every request that is due.
func (c *Client) dispatch() {
	if c.closed {
		return
	}
	now := time.Now()
	for _, s := range c.stirred {
		b, again := s.next(now)
		for ; b != nil; b, again = s.next(now) {
			c.start(s, b)
		}
		if !again.IsZero() && !again.Equal(s.alarm) {
			s.alarm = again
			c.after(again.Sub(now), func() {
				c.stir(s)
				c.dispatch()
			})
		}
	}
	c.stirred = c.stirred[:0]
}

// start sends a batch by the node that suits its first message, or of retries the one that has
// failed most. There is always one that has failed only once, and it would lead all to the host again.
func (c *Client) start(s *sender, b *batch) {
	leader, failures := b.calls[0].line, 0
	b.attempt = c.requester.requests.Add(1)
	for i, k := range b.calls {
		k.settles, k.sent = c.wantsSettled(k), api.Sent{Attempt: b.attempt, Place: uint64(i)}
		if b.retry && k.line.failures > failures && !k.refusedByHost {
			leader, failures = k.line, k.line.failures
		}
	}
	n := c.pick(c.routing.find(leader.slice), failures)
	s.direct = s.direct || n.sender == s
	unreached := !s.direct && s != c.routing.hostless
	relays := n.seed && len(c.routing.nodes) > 0 && (unreached || !slices.Contains(c.routing.nodes, n) || c.routing.mostlyLost())
	s.balanced = relays || n.keepsNone() || c.requester.ownTransport == nil // the caller's may keep no connections
	var q handshakeQueue
	if s.balanced {
		q = handshakeQueue{s, b.retry}
	}
	wanted := &need{handshake: n.handshake(q), connecting: &s.connecting}
	if b.retry { // it may be trying a node that is gone, which is no reason to hold first attempts back
		wanted.connecting = new(atomic.Int32)
	}
	ctx := n.silence.chosen(c.ctx)
	c.lookLater()
	c.workers.Go(func() { c.request(ctx, s, b, n, wanted) })
}

// request makes one request, and takes in its outcomes.
func (c *Client) request(ctx context.Context, s *sender, b *batch, n *node, wanted *need) {
	left := time.Now()
	outcomes, advice := c.requester.post(ctx, n, b.attempt, b.calls, wanted, func(acks []api.EarlyAck) {
		c.landEarly(s, b, n, acks)
	})
	took, waited := time.Since(left), advice.waited

	out := make(results, 0, len(b.calls))
	c.mu.Lock()
	defer func() { c.unlockAndDeliver(out) }()
	if c.closed {
		return
	}
	c.emptyInbox() // whose calls leave with those that this answer lets go
	now, f := time.Now(), feedback{waited: waited}
	lines := make([]*line, 0, len(b.calls))
	var failed []*shard
	trip := s.plainTrip(b, outcomes, took)
	headroom := s.headroom(took, waited, c.requester.limitsOfChains(n))
	for i, o := range outcomes {
		if o.early && b.calls[i].landsEarly() {
			f.worked = true
			continue
		}
		lines = append(lines, b.calls[i].line)
		sh := c.routing.find(b.calls[i].line.slice)
		o.trip, o.headroom = trip, headroom
		b.calls[i].refusedByHost = false
		c.land(b.calls[i], o, &out)
		switch problem, _ := o.err.(*api.Error); {
		case o.err == nil || problem != nil && (problem.Code == api.CodeRefused || problem.Code == api.CodeNotYet):
			f.worked = true
			c.noteDetour(sh, n, now)
			c.succeeded(sh, now)
			sh.token = max(sh.token, o.ack.Token)
			if o.host != "" {
				c.follow(sh, o.host)
			}
		case problem != nil && problem.Code == api.CodeHandlerFailed:
			// A majority has confirmed that. Behind a breaker, many slow failures would each be tried too seldom to be told.
			c.succeeded(sh, now)
		case problem != nil && problem.ActorOnly:
			// An open breaker, or a window that stays small, would keep sound actors waiting behind all the stuck ones.
			f.worked = true
			c.succeeded(sh, now)
		case problem != nil && problem.Code == api.CodeWrongCluster:
			c.succeeded(sh, now) // so that all who wait for the breaker are told too
		case problem != nil && problem.Code == api.CodeOverloaded:
			f.refused = true
			b.calls[i].refusedByHost = n == sh.host
		case proxyStatus(o.err) == http.StatusRequestEntityTooLarge, errors.Is(o.err, errStale), errors.Is(o.err, errMoved):
			// These say nothing against the node or the shard.
		case c.blame(n, o.err):
			failed = append(failed, sh)
			sh.hostFailed = sh.hostFailed || n == sh.host
		}
	}
	for _, sh := range failed { // only now, as a success in the same batch speaks for the shard
		c.failed(sh, left)
	}
	if f.worked && len(failed) == 0 && !b.retry {
		n.latency.note(took - waited)
		c.requester.queued.note(waited)
	}
	c.hearHosting(advice.hosting)
	f.failed = len(failed)
	s.done(b, f, now)
	c.stir(s)
	c.wake(lines...)
}

// landEarly takes in acknowledgements that have come ahead of the rest of their batch.
func (c *Client) landEarly(s *sender, b *batch, n *node, acks []api.EarlyAck) {
	out, lines := make(results, 0, len(acks)), make([]*line, 0, len(acks))
	c.mu.Lock()
	defer func() { c.unlockAndDeliver(out) }()
	if c.closed {
		return
	}
	c.emptyInbox()
	now := time.Now()
	took := now.Sub(b.left)
	headroom := s.headroom(took, s.waited, c.requester.limitsOfChains(n))
	for _, a := range acks {
		if k := b.calls[a.Place]; k.landsEarly() {
			lines = append(lines, k.line)
			c.succeeded(c.routing.find(k.line.slice), now)
			c.land(k, outcome{ack: a.Ack, trip: took, headroom: headroom}, &out)
		}
	}
	c.wake(lines...)
}

// landsEarly is false for a repeat, whose answer may belong to its first copy. See [creditTurns].
func (k *call) landsEarly() bool { return !k.repeat }
