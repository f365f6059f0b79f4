package client

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// request makes one request, and takes in its outcomes.
func (d *dispatcher) request(ctx context.Context, s *sender, b *batch, n *node, wanted *need) {
	left := time.Now()
	outcomes, advice := d.requester.post(ctx, n, b.attempt, b.calls, wanted, func(acks []api.EarlyAck) {
		d.landEarly(s, b, acks)
	})
	took, waited := time.Since(left), advice.waited

	out := make(results, 0, len(b.calls))
	d.mu.Lock()
	defer func() { d.unlockAndDeliver(out) }()
	if d.closed {
		return
	}
	d.emptyInbox() // whose calls leave with those that this answer lets go
	now, f := time.Now(), feedback{waited: waited}
	lines := make([]*line, 0, len(b.calls))
	var failing []*shard
	trip := s.plainTrip(b, outcomes, took)
	headroom := s.headroom(took, waited, &d.requester)
	if headroom < 1 && b.failsWithoutChain(outcomes) && d.requester.chains() {
		headroom = 1
	}
	for i := range outcomes {
		k, o := b.calls[i], &outcomes[i]
		if o.early && k.landsEarly() {
			f.worked = true
			continue
		}
		lines = append(lines, k.line)
		sh, sign := d.routing.find(k.line.slice), signOf(o.err)
		o.trip, o.headroom = trip, headroom
		k.refusedByHost = n == sh.host && turnsAway(o.err)
		d.land(k, o, &out)
		f.worked = f.worked || sign == served || sign == actorFailed
		switch sign {
		case served:
			d.routing.noteDetour(sh, n, now)
			d.succeeded(sh, now)
			d.routing.follow(sh, o.host, o.ack.Token)
		case actorFailed, answered:
			d.succeeded(sh, now)
		case overloaded:
			f.refused = true
		case failure:
			d.routing.blame(n, o.err)
			failing = append(failing, sh)
			sh.hostFailed = sh.hostFailed || n == sh.host
		}
	}
	for _, sh := range failing { // only now, as a success in the same batch speaks for the shard
		d.failed(sh, left)
	}
	if f.worked && len(failing) == 0 && !b.retry {
		n.latency.note(took - waited)
		d.requester.queued.note(waited)
	}
	d.routing.hearHosting(advice.hosting)
	d.followRoutes()
	f.failed = len(failing)
	s.done(b, f, now)
	d.stir(s)
	d.wake(lines...)
}

// landEarly takes in acknowledgements that have come ahead of the rest of their batch.
func (d *dispatcher) landEarly(s *sender, b *batch, acks []api.EarlyAck) {
	out, lines := make(results, 0, len(acks)), make([]*line, 0, len(acks))
	d.mu.Lock()
	defer func() { d.unlockAndDeliver(out) }()
	if d.closed {
		return
	}
	d.emptyInbox()
	now := time.Now()
	o := outcome{trip: now.Sub(b.left)}
	o.headroom = s.headroom(o.trip, s.waited, &d.requester)
	for _, a := range acks {
		if k := b.calls[a.Place]; k.landsEarly() {
			lines, o.ack = append(lines, k.line), a.Ack
			d.succeeded(d.routing.find(k.line.slice), now)
			d.land(k, &o, &out)
		}
	}
	d.wake(lines...)
}

// landsEarly is false for a repeat, whose answer may belong to its first copy. See [creditTurns].
func (k *call) landsEarly() bool { return !k.repeat }

// land carries out the decision on a call's attempt. The caller wakes the line.
func (d *dispatcher) land(k *call, o *outcome, out *results) {
	l, room := k.line, &d.backlog.room
	l.landed(k)
	next := k.note(o, d.waitOut)
	if next.endsDoubt || next.step == spent && k.done != nil { // a caller that has left may yet repeat it
		k.endDoubt()
	}
	switch next.step {
	case spent:
		l.failures = 0
		l.noteReach(k, o.headroom, false)
		l.stopAndWait.noteTurn(k, o.trip, d.requester.attemptTimeout)
		room.setStalled(l, false)
		d.backlog.settle(k, o.ack, o.err, out)
		return
	case rejected:
		d.backlog.reject(k, o.err.(*api.Error), out)
		return
	case reconnect, followAgain:
		l.failures = max(l.failures, 1)
	case backOff:
		d.rest(l, o.retryAfter)
	case backOffFar:
		d.rest(l, stuckPause(l.failures))
	}
	if k == l.head && k.link > 1 && !api.HasCode(o.err, api.CodePredecessorMissing) {
		l.noteReach(k, o.headroom, true)
	}
	if next.beginsDoubt {
		k.beginDoubt()
	}
	l.cursor = l.head
	if k.droppable() {
		d.backlog.settle(k, Ack{}, nil, out)
	}
	if next.stuck {
		room.noteStuck(k)
	}
	if next.stalls {
		room.setStalled(l, true)
	}
}

// rest holds a line back after a failure. Calls that fail together count once.
func (d *dispatcher) rest(l *line, asked time.Duration) {
	if !l.resting {
		l.failures++
	} else if time.Until(l.restUntil) >= asked {
		return
	}
	pause := d.jitter.backoff(max(l.failures, 1), asked)
	until := time.Now().Add(pause)
	l.resting, l.restUntil = true, until
	d.after(pause, func() {
		if l.restUntil.Equal(until) {
			l.resting = false
			d.wake(l)
		}
	})
}
