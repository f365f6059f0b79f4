package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/wake"
)

// A watch without a position starts where the first node to answer says that the actor is. Any turn before
// that is left out, and nothing shows it. So the question cannot be retried at leisure, as others are. It
// goes to several nodes at once, and if none of them answers, the watch fails.
const (
	askedAtOnce = 5
	// Attempts that fail at once, as on a connection that was dead, are repeated for so long.
	askAgainWithin, askAgainAfter = 250 * time.Millisecond, 50 * time.Millisecond
)

// nextTurn returns the position of an actor's next turn.
func (c *Client) nextTurn(ctx context.Context, of ident.Actor) (next uint64, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil) // which ends the attempts that have lost
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()

	for began := time.Now(); ; {
		if next, err = c.askSeveral(ctx, of); err == nil || isVerdict(err) || err == ErrClosed {
			return next, err
		}
		if ctx.Err() != nil {
			return 0, fmt.Errorf("watching %v: %w", of, context.Cause(ctx))
		}
		if time.Since(began) > askAgainWithin {
			return 0, api.Errorf(api.CodeUnavailable, "no node said where %v is as the watch began, and to begin later could skip turns; "+
				"read the actor, and watch from its position plus one (the last error: %v)", of, err)
		}
		wake.After(ctx, askAgainAfter)
	}
}

// askSeveral returns the first answer or verdict, or else the last failure.
func (c *Client) askSeveral(ctx context.Context, of ident.Actor) (next uint64, err error) {
	type answer struct {
		next uint64
		err  error
	}
	answers := make(chan answer, askedAtOnce)
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return 0, ErrClosed
	}
	nodes := c.several(c.route(of.Slice()))
	for _, n := range nodes {
		c.workers.Go(func() {
			w := &watch{Client: c, path: watchPath(of) + "?peek=true"}
			_, err := w.follow(ctx, n, false)
			answers <- answer{w.next, err}
		})
	}
	c.mu.Unlock()

	for range nodes {
		a := <-answers
		if next, err = a.next, a.err; err == nil || isVerdict(err) {
			break
		}
	}
	return next, err
}

// several returns the nodes that are likeliest to answer for a shard, and at least one.
func (c *Client) several(sh *shard) (nodes []*node) {
	up := slices.DeleteFunc(slices.Concat(sh.nodes, c.seeds, c.routing.nodes), func(n *node) bool { return !n.up })
	for _, n := range slices.Concat(up, c.seeds) {
		if len(nodes) < askedAtOnce && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// isVerdict reports whether a node has said that a read is not worth repeating.
func isVerdict(err error) bool {
	problem, ok := err.(*api.Error)
	return ok && (!problem.Code.Retryable() || problem.Code == api.CodeHandlerFailed)
}
