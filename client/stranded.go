package client

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// A cut can strand thousands of shards, and retrying them all would load the nodes
// more than the real traffic does. So what waits for such a shard sends nothing, and
// watches the routes, which one request keeps fresh for all. It is tried now and
// then only because the routes may be wrong.
const (
	// lookEvery is how often this Client's copy of the routes is looked at, for all of them.
	lookEvery = 250 * time.Millisecond
	// The time between trials is leastPatience, or more if so many wait that trials
	// would come closer than trialGap.
	leastPatience = 8 * time.Second
	trialGap      = 200 * time.Millisecond
	// maxLateReads of the reads that have waited go at a time. They cannot be batched,
	// and all at once would each open a connection to a node that has least to spare.
	maxLateReads = 32
)

// hope is one wait for a stranded shard.
type hope struct {
	ctx   context.Context // ends if nobody is waiting any more
	slice ident.Slice
	trial time.Time // when the shard is to be tried regardless
	// then is called under c.mu, when the shard is back or the trial due. It returns
	// the lines that are free to go.
	then func(back bool) []*line
}

func (c *Client) hope(ctx context.Context, slice ident.Slice, then func(back bool) []*line) {
	most := max(leastPatience, time.Duration(len(c.hopes))*trialGap)
	trial := time.Now().Add(most - time.Duration(c.randN(int64(most/2))))
	if c.hopes = append(c.hopes, hope{ctx, slice, trial, then}); len(c.hopes) == 1 {
		c.after(lookEvery, c.look)
	}
}

// look ends the hopes that are due. What they set free leaves together, in full batches.
func (c *Client) look() {
	var back, due []hope
	now := time.Now()
	c.hopes = slices.DeleteFunc(c.hopes, func(h hope) bool {
		switch {
		case h.ctx.Err() != nil:
		case !c.stillStranded(h.slice):
			back = append(back, h)
		case now.After(h.trial):
			due = append(due, h)
		default:
			return false
		}
		return true
	})
	if len(c.hopes) > 0 {
		c.after(lookEvery, c.look)
	}
	var freed []*line
	for _, h := range back {
		freed = append(freed, h.then(true)...)
	}
	for _, h := range due {
		freed = append(freed, h.then(false)...)
	}
	c.wake(freed...)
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

// strand has a hold wait for its shard's return, but for a trial now and then.
func (c *Client) strand(h *hold) {
	h.stranded, h.timed = true, true
	c.hope(c.ctx, h.lines[0].slice, func(back bool) []*line {
		h.timed = false
		switch {
		case len(h.lines) == 0: // a trial has ended it
		case back:
			return c.release(h.shard)
		default:
			c.try(h)
			c.review(h)
		}
		return nil
	})
}

// awaitHope holds a read back while its shard is stranded, and reports whether the
// shard has come back meanwhile.
func (c *Client) awaitHope(ctx context.Context, slice ident.Slice) bool {
	outcome := make(chan bool, 1)
	c.mu.Lock()
	if c.closed || !c.stranded(slice) {
		outcome <- false
	} else {
		c.hope(ctx, slice, func(back bool) []*line {
			outcome <- back
			return nil
		})
	}
	c.mu.Unlock()
	select {
	case back := <-outcome:
		return back
	case <-ctx.Done():
		return false
	}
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
