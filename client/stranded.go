package client

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// A cut can strand thousands of shards, and retrying them all would load the nodes
// more than the real traffic does. So what waits for such a shard sends nothing, and
// watches the routes, which one request keeps fresh for all. It is tried now and
// then only because the routes may be wrong.
const (
	// lookEvery is how often it looks at this Client's copy of the routes.
	lookEvery = 500 * time.Millisecond
	// The time between trials is leastPatience, or more if so many wait that trials
	// would come closer than trialGap.
	leastPatience = 8 * time.Second
	trialGap      = 200 * time.Millisecond
	// maxLateReads of the reads that have waited go at a time. They cannot be batched,
	// and all at once would each open a connection to a node that has least to spare.
	maxLateReads = 32
)

// nextTrial draws the time at which something that begins to wait now is tried regardless.
func (c *Client) nextTrial() time.Time {
	most := max(leastPatience, time.Duration(len(c.holds)+c.hoping)*trialGap)
	return time.Now().Add(most - time.Duration(c.randN(int64(most/2))))
}

// stranded reports whether the routes call a slice's shard so. If they do they are
// kept fresh, since it is they that will tell of the heal.
func (c *Client) stranded(slice ident.Slice) bool {
	stranded := c.route(slice).stranded
	if stranded {
		c.routing.doubt()
	}
	return stranded
}

// stillStranded is stranded for a shard that was. It lasts until the host has had
// the chance to answer a probe, or the whole backlog would go round by other nodes.
func (c *Client) stillStranded(slice ident.Slice) bool {
	host := c.routing.find(slice).host
	return c.stranded(slice) || host != nil && !c.usable(host) && host.probing
}

// respite is how long a hold waits before its next review; nothing, if a trial is due.
// It releases the hold if its shard was stranded and has come back.
func (c *Client) respite(h *hold) time.Duration {
	slice := h.lines[0].slice
	switch {
	case h.doubtAt.IsZero() && !c.stranded(slice):
		return time.Until(h.notBefore)
	case h.doubtAt.IsZero():
		h.doubtAt = c.nextTrial()
	case !c.stillStranded(slice):
		c.wake(c.release(h.shard)...)
	case time.Now().After(h.doubtAt):
		h.doubtAt = c.nextTrial()
		return 0
	}
	return lookEvery
}

// awaitHope holds a read back while its shard is stranded, and reports whether the
// shard has come back meanwhile.
func (c *Client) awaitHope(ctx context.Context, slice ident.Slice) (back bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || !c.stranded(slice) {
		return false
	}
	c.hoping++
	defer func() { c.hoping-- }()
	for trial := c.nextTrial(); time.Now().Before(trial); {
		c.mu.Unlock()
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
		c.mu.Lock()
		if c.closed || ctx.Err() != nil || !c.stillStranded(slice) {
			return true
		}
	}
	return false
}

// attempt is one try at a read. It is late if the read has waited for a stranded shard.
type attempt func(ctx context.Context, n *node, late bool) (retryAfter time.Duration, err error)

// fetch makes attempts at getting a document.
func (c *Client) fetch(path string, document any) attempt {
	return func(ctx context.Context, n *node, late bool) (time.Duration, error) {
		if late {
			select {
			case c.lateReads <- struct{}{}:
				defer func() { <-c.lateReads }()
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}
		return c.getJSON(ctx, n, path, document)
	}
}
