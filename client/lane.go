package client

import (
	"slices"
	"time"
)

const (
	// eagerRequests is how many requests a lane starts without any wait. Messages
	// that arrive while so many are out form the next batch, so batches are of one
	// when all is quiet, and grow by themselves with the load.
	eagerRequests = 4
	// linger is the longest that messages wait for one of those to return.
	linger = 2 * time.Millisecond
	// maxRequests bounds a lane's connections, and retryRequests is the bound for
	// what has failed or waited. However much that is, it then goes in batches and
	// cannot crowd a node. It is two, so that one stuck actor does not hold up the rest.
	maxRequests   = 64
	retryRequests = 2
	// maxFullRequests is the bound for those with a full batch. More would only wait at a
	// node that is overloaded, and be refused or answered too late. They had better wait here.
	maxFullRequests = 8
	// A backlog of full batches has one more for each wayPerRequest of its node's distance,
	// up to that bound. Those are mostly on the wire.
	wayPerRequest = 25 * time.Millisecond

	// leastStride is the smallest batch of a backlog, and its first. See [lane.pace].
	leastStride = 16

	batchSends = 500
	batchBytes = 512 << 10 // the message that crosses this is the last
)

// lane is a queue of lines that may share requests to one node.
type lane struct {
	kind laneKind
	node *node

	queue    []*line
	requests int  // in flight
	full     int  // of which, with a full batch
	timed    bool // a timer will pump it
	stride   int  // the most messages in a request
	flatOut  bool // its batches have reached their largest size
}

type laneKind uint8

const (
	fresh   laneKind = iota // messages on their first way, which wait for nothing
	retry                   // those that have failed or try a shard on hold, and may well hang
	backlog                 // those that have fallen behind, as on hold, and should work now
)

// wake queues all the lines and then sends what can be sent, so that they leave in batches.
func (c *Client) wake(lines ...*line) {
	var buffer [4]*lane
	lanes := buffer[:0]
	for _, l := range lines {
		if ln := c.queue(l); ln != nil && (len(lanes) == 0 || ln != lanes[len(lanes)-1]) {
			lanes = append(lanes, ln)
		}
	}
	for _, ln := range lanes {
		c.pump(ln, false)
	}
}

// queue puts a line in a lane or on hold, if it has something to send and is in neither.
func (c *Client) queue(l *line) (ln *lane) {
	if l.queued || l.sendable() == nil {
		return nil
	}
	l.queued = true
	r := c.route(l.slice)
	if h := c.holds[r.shard]; h != nil {
		c.setStalled(l, true)
		h.lines = append(h.lines, l)
		c.review(h)
		return nil
	}
	switch n := c.pick(r, 0); {
	case l.failures > 0:
		ln = &n.retry
	case time.Since(l.head.taken) > c.attemptTimeout:
		ln = &n.backlog
	case n == r.host || r.host == nil:
		ln = &n.direct
	default:
		ln = &n.detour
	}
	if l.queued = ln.accepts(l); !l.queued {
		return nil
	}
	ln.queue = append(ln.queue, l)
	return ln
}

// accepts reports whether a line may queue here. A backlog's line is in one request at a
// time, since a busy node may let a second one in first, or alone, to wait for the other.
// But a node that takes the largest batches is not busy, and the line needs two requests
// to go as fast as a fresh one. Otherwise it might never catch up.
func (ln *lane) accepts(l *line) bool { return ln.kind != backlog || ln.flatOut || !l.head.inFlight }

// hasRoom reports whether the lane may start another request.
func (ln *lane) hasRoom() bool {
	switch {
	case ln.full >= maxFullRequests && len(ln.queue) >= batchSends:
		return false // but a few stuck actors, whose batches are full, keep no others out
	case ln.kind == fresh:
		return ln.requests < maxRequests
	case ln.kind == backlog && ln.flatOut:
		return ln.requests < min(retryRequests+int(ln.node.distance.quickest/wayPerRequest), maxFullRequests)
	}
	return ln.requests < retryRequests
}

// pump starts as many of a lane's requests as are due. Every request pumps its
// lane again when it returns.
func (c *Client) pump(ln *lane, lingered bool) {
	eager, linger := eagerRequests, linger
	if delay := c.congestion.delay(); delay > 0 {
		eager, linger = 1, delay
	}
	for len(ln.queue) > 0 {
		if !ln.hasRoom() {
			return
		}
		if ln.requests >= eager && len(ln.queue) < batchSends && !lingered {
			c.pumpLater(ln, linger)
			return
		}
		calls, strays := c.take(ln)
		if len(calls) > 0 {
			ln.requests++
			ln.full += len(calls) / batchSends
			c.workers.Go(func() { c.request(ln, calls) })
		}
		c.wake(strays...)
	}
}

func (c *Client) pumpLater(ln *lane, wait time.Duration) {
	if !ln.timed {
		ln.timed = true
		c.after(wait, func() {
			ln.timed = false
			c.pump(ln, true)
		})
	}
}

// take launches a batch's worth of calls from the front of the queue. A line that has
// more goes to the back, so that one busy actor does not keep the others waiting.
// Lines that turn out to belong in another lane are returned, and are in none.
func (c *Client) take(ln *lane) (calls []*call, strays []*line) {
	calls = make([]*call, 0, min(len(ln.queue), ln.stride))
	bytes := 0
	room := func() bool { return len(calls) < ln.stride && bytes < batchBytes }
	for len(ln.queue) > 0 && room() {
		l := ln.queue[0]
		ln.queue[0] = nil
		ln.queue = ln.queue[1:]
		if c.astray(l, ln) {
			l.queued, strays = false, append(strays, l)
			continue
		}
		for k := l.sendable(); k != nil && room(); k = l.sendable() {
			l.launch(k)
			calls = append(calls, k)
			bytes += len(k.Body)
		}
		ln.flatOut = ln.stride == batchSends || bytes >= batchBytes
		if l.queued = l.sendable() != nil && ln.accepts(l); l.queued {
			ln.queue = append(ln.queue, l)
		}
	}
	return calls, strays
}

// astray reports whether a line of a backlog could now go straight to its host. In the
// first moments of a heal many cannot, and every client sends those to the same seed.
func (c *Client) astray(l *line, ln *lane) bool {
	if ln.kind != backlog {
		return false
	}
	host := c.route(l.slice).host
	return host != nil && host != ln.node && c.usable(host)
}

// request makes one request, and takes in its outcomes.
func (c *Client) request(ln *lane, calls []*call) {
	n, left := ln.node, time.Now()
	patience := c.patience(n)
	if ln.kind == backlog && len(calls) >= leastStride {
		patience = c.mostPatience() // a busy node lets such batches wait behind all else
	}
	outcomes := c.post(n, calls, patience)
	took := time.Since(left)

	out := make(results, 0, len(calls))
	c.mu.Lock()
	defer func() { c.unlockAndDeliver(out) }()
	if c.closed {
		return
	}
	ln.requests--
	ln.full -= len(calls) / batchSends

	lines := make([]*line, len(calls))
	for i, k := range calls {
		lines[i] = k.line
		c.land(k, outcomes[i], &out)
	}
	lines = append(lines, c.judge(n, left, lines, outcomes)...)
	failed := slices.ContainsFunc(outcomes, func(o outcome) bool { return o.err != nil && uncertain(o.err) })
	if !failed && ln.kind != retry && slices.ContainsFunc(outcomes, func(o outcome) bool { return o.err == nil }) {
		n.noteLatency(took)
		if n.distance.note(took); ln.kind == fresh {
			c.congestion.note(n, took)
		}
	}
	if ln.kind == backlog {
		took -= n.distance.quickest + c.congestion.delay() // which a smaller batch would not save
		if slices.ContainsFunc(outcomes, outcome.shed) {
			took = c.attemptTimeout
		}
		ln.pace(len(calls), took, c.attemptTimeout/2)
	}
	if !n.up || ln.kind == backlog && failed {
		lines = append(lines, ln.evacuate()...)
	}
	c.wake(lines...)
	if c.pump(ln, false); ln.kind == backlog && ln.requests == 0 {
		ln.stride = leastStride // the next backlog may find the node otherwise
	}
}

// pace sizes a backlog's batches to what the node answers in good time. Large ones
// cost it least for each message. But at a heal every client comes with all that it
// has, and work that is answered after its deadline is sent and done again.
func (ln *lane) pace(sent int, took, goodTime time.Duration) {
	fits := int(time.Duration(sent) * goodTime / max(took, goodTime/2))
	if took < goodTime {
		fits = max(fits, ln.stride) // it may just have had little to send
	}
	ln.stride = min(max(fits, leastStride), batchSends)
}

// evacuate empties a lane whose lines may belong in others by now.
func (ln *lane) evacuate() []*line {
	lines := ln.queue
	ln.queue = nil
	for _, l := range lines {
		l.queued = false
	}
	return lines
}
