package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// A watch without a position starts where the first node to answer says that the actor is. Any turn before
// that is left out, and nothing shows it. So the question cannot be retried at leisure, as others are. It
// goes to several nodes at once, and if none of them answers, the watch fails. So does a feed from now.
// A watch's question that leaves late says how late, and counts only if the node has looked back that far.
//
// That leaves out the question's own way to the node, which on a starved client takes seconds. So the node also says how
// old the turn at its position is. Unless that shows it to be from before the watch, the question is asked again.
const (
	askedAtOnce = 5
	// After so many such answers, the link itself is slow, and later questions look askAgainWithin further back.
	// So a watch starts within that time of its call, either way, or it fails.
	exactPeeks, maxPeeks = 3, 8
	// Attempts that fail at once, as on a connection that was dead, are repeated for so long.
	askAgainWithin, askAgainAfter = 250 * time.Millisecond, 50 * time.Millisecond

	// One of those nodes would do, so the other questions are spare. Each takes a connection, and a crowd of watches would
	// use up every node's. So beyond maxSpareAsks at a node they wait, though only briefly, since a late start skips turns.
	maxSpareAsks, spareAskWait = 256, time.Second
)

// nextTurn returns the place of an actor's next turn.
func (c *Client) nextTurn(ctx context.Context, of ident.Actor) (place, error) {
	orElse := fmt.Sprintf("no node said where %v is as the watch began, and to begin later could skip turns; read the actor, and watch after that read", of)
	began := time.Now()
	return askAtOnce(ctx, c, of.Slice(), "watching "+of.String(), orElse, func(ctx context.Context, n *node) (place, error) {
		return c.peek(ctx, n, of, began)
	})
}

// peek asks one node where an actor was as its watch began.
func (c *Client) peek(ctx context.Context, n *node, of ident.Actor, began time.Time) (place, error) {
	for peeks := range maxPeeks {
		w, ago := &watch{Client: c, path: watchPath(of) + "?peek=true"}, time.Since(began)
		if peeks >= exactPeeks {
			ago += askAgainWithin
		}
		if ago > askAgainWithin {
			w.path, w.late = fmt.Sprintf("%s&ago_ms=%d", w.path, ago.Milliseconds()), true
		}
		if _, err := w.follow(ctx, n, false); err != nil || w.age == nil || time.Since(began) <= *w.age+askAgainWithin {
			return w.place, err
		}
	}
	return place{}, fmt.Errorf("the answers of %s come too late", n.url)
}

// question is one attempt at having a node say how things are now.
type question[T any] func(context.Context, *node) (T, error)

// askAtOnce returns the first node's answer. If none has one, its error says orElse.
func askAtOnce[T any](ctx context.Context, c *Client, slice ident.Slice, doing, orElse string, q question[T]) (none T, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil) // which ends the attempts that have lost
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()

	next, err := q.askSeveral(ctx, c, slice)
	if err == nil || isVerdict(err) || err == ErrClosed {
		return next, err
	}
	if ctx.Err() != nil {
		return none, fmt.Errorf("%s: %w", doing, context.Cause(ctx))
	}
	return none, api.Errorf(api.CodeUnavailable, "%s (the last error: %v)", orElse, err)
}

// askSeveral returns the first answer or verdict, or else the last failure.
func (q question[T]) askSeveral(ctx context.Context, c *Client, slice ident.Slice) (next T, err error) {
	type answer struct {
		next T
		err  error
	}
	answers := make(chan answer, askedAtOnce)
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return next, ErrClosed
	}
	nodes := c.routing.several(c.routing.route(slice))
	up := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.up })
	first := nodes[c.jitter(int64(max(len(up), 1)))] // those lead the list
	for _, n := range nodes {
		trusted := n.up || n.seed
		c.workers.Go(func() {
			if n != first {
				select {
				case n.spareAsks <- struct{}{}:
					defer func() { <-n.spareAsks }()
				case <-time.After(spareAskWait):
				case <-ctx.Done():
				}
			}
			next, err := q.ask(ctx, n)
			if isVerdict(err) && !trusted { // from here, its address may lead to some other cluster
				err = fmt.Errorf("%s said: %v", n.url, err)
			}
			answers <- answer{next, err}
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

// ask repeats one node's attempts on their own, so that a silent node holds up no other's.
func (q question[T]) ask(ctx context.Context, n *node) (T, error) {
	for began := time.Now(); ; wake.After(ctx, askAgainAfter) {
		if next, err := q(ctx, n); err == nil || isVerdict(err) || ctx.Err() != nil || time.Since(began) > askAgainWithin {
			return next, err
		}
	}
}

// several returns the nodes that are likeliest to answer for a shard, and at least one. Those that are
// not up come last. They may never have been needed, and there is no time for a probe.
func (r *routing) several(sh *shard) (nodes []*node) {
	up := slices.DeleteFunc(slices.Concat(sh.nodes, r.seeds, r.nodes), func(n *node) bool { return !n.up })
	for _, n := range slices.Concat(up, r.seeds, sh.nodes, r.nodes) {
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
