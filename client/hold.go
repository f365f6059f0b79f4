package client

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
)

// trialLines is how many of a hold's lines are let go at a time. It is more than
// one, so that a stuck actor is not taken for a stuck shard.
const trialLines = 4

// hold keeps the lines of a shard whose latest word is that it does not work. It
// lets a few go now and then, to find out. When one gets through, it lets go of all.
//
// A hold makes no request of its own. Nodes that are merely overloaded fail every
// shard alike, and a request for each would keep them so.
type hold struct {
	shard     ident.Shard
	lines     []*line
	trials    int
	notBefore time.Time
	timed     bool // a timer or a hope will review it
	stranded  bool // the routes have called the shard so
}

// review makes a trial if one is due, and sees to the next.
func (c *Client) review(h *hold) {
	if h.timed || len(h.lines) == 0 {
		return
	}
	if h.stranded || c.stranded(h.lines[0].slice) {
		c.strand(h)
		return
	}
	if time.Until(h.notBefore) <= 0 {
		c.try(h)
	}
	h.timed = true
	c.after(time.Until(h.notBefore), func() {
		h.timed = false
		c.review(h)
	})
}

// try sends the first message of a hold's first lines.
func (c *Client) try(h *hold) {
	h.trials++
	h.notBefore = time.Now().Add(c.backoff(h.trials+1, 0))
	ln := &c.pick(c.route(h.lines[0].slice), h.trials).retry
	tried := h.lines[:min(len(h.lines), trialLines)]
	for _, l := range tried {
		l.failures = max(l.failures, 1)
	}
	ln.queue, h.lines = append(ln.queue, tried...), h.lines[len(tried):]
	c.pump(ln, false)
}

// judge learns what it can about a node and its shards from one request, and returns the
// lines that this sets free. A shard is put on hold if something failed there and nothing
// has worked there since the request left. If something has, the trouble is with one actor.
func (c *Client) judge(n *node, left time.Time, lines []*line, outcomes []outcome) (freed []*line) {
	now := time.Now()
	var failed []ident.Shard
	for i, o := range outcomes {
		shard := c.routing.find(lines[i].slice).shard
		if problem, ok := o.err.(*api.Error); o.err == nil || (ok && problem.Code == api.CodeRefused) {
			c.worked[shard], n.worked = now, now
			freed = append(freed, c.release(shard)...)
		} else if c.blame(n, o.err) {
			failed = append(failed, shard)
		}
	}
	for _, shard := range failed {
		if !c.worked[shard].After(left) && c.holds[shard] == nil {
			c.holds[shard] = &hold{shard: shard, notBefore: now.Add(c.backoff(1, 0))}
		}
	}
	return freed
}

// release ends a shard's hold, if it has one, and returns its lines. Their failures were the shard's.
func (c *Client) release(shard ident.Shard) (lines []*line) {
	if h := c.holds[shard]; h != nil {
		lines, h.lines = h.lines, nil
		delete(c.holds, shard)
	}
	for _, l := range lines {
		l.queued, l.failures = false, 0
	}
	return lines
}
