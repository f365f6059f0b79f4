package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// State is an actor's State, as JSON, and the Position of its latest turn.
type State = api.State

// Turn is one entry of an actor's history: its Position, Token, Node and TimeMs,
// the Message with its Body and Outcome, and one of ID, From and Timer to say
// where the message came from.
type Turn = api.Turn

// Read returns an actor's state. It reflects every turn that was saved before
// the call. It does not wait for messages that are still unanswered.
func (c *Client) Read(ctx context.Context, actorType, key string) (State, error) {
	var state State
	err := c.get(ctx, ident.Actor{Type: actorType, Key: key}, "", &state)
	return state, err
}

// History yields an actor's turns, oldest first, from the given position or from
// the oldest that is kept. It fetches pages as it goes, and ends at an error. That is
// one with [CodeExpired] if a forced recovery has replaced the turns that it has yielded,
// or if the next has outlived the retention since then.
func (c *Client) History(ctx context.Context, actorType, key string, from uint64) iter.Seq2[Turn, error] {
	return func(yield func(Turn, error) bool) {
		of, limit := ident.Actor{Type: actorType, Key: key}, api.MaxHistory
		if !ident.ValidKey(key) {
			yield(Turn{}, errBadKey())
			return
		}
		var last Turn
		for next := max(from, 1); ; limit = min(2*limit, api.MaxHistory) {
			var page api.History
			header := http.Header{}
			if last.Position > 0 {
				header.Set(api.HeaderLastToken, fmt.Sprint(last.Token))
			}
			err := c.persist(ctx, of.Slice(), "reading "+of.String(), func(ctx context.Context, n *node, late bool) (time.Duration, error) {
				path := fmt.Sprintf("%s/history?from=%d", api.ActorPath(of), next)
				if limit < api.MaxHistory {
					path += fmt.Sprint("&limit=", limit)
				}
				retryAfter, err := c.fetch(path, header, &page)(ctx, n, late)
				if err != nil { // the page may be too long for some link on its way
					limit = max(limit/4, 1)
				}
				return retryAfter, err
			})
			if err == nil && len(page.Turns) > 0 && last.Position > 0 && page.Turns[0].Token != last.Token {
				err = c.checkKept(ctx, of, last)
			}
			if err != nil {
				yield(Turn{}, err)
				return
			}
			if len(page.Turns) == 0 {
				return
			}
			for _, turn := range page.Turns {
				if !yield(turn, nil) {
					return
				}
				next, last = uint64(turn.Position)+1, turn
			}
		}
	}
}

// checkKept fails if a turn's position now belongs to another. Nodes of earlier releases do not check that themselves.
func (c *Client) checkKept(ctx context.Context, of ident.Actor, turn Turn) error {
	var now api.History
	err := c.get(ctx, of, fmt.Sprintf("/history?from=%d&limit=1", turn.Position), &now)
	if err == nil && len(now.Turns) > 0 && now.Turns[0].Position == turn.Position && now.Turns[0].Token != turn.Token {
		return api.Errorf(api.CodeExpired, "a forced recovery has lost turn %d; begin again", turn.Position)
	}
	return err
}

// get fetches one of an actor's documents, trying until ctx ends.
func (c *Client) get(ctx context.Context, of ident.Actor, suffix string, document any) error {
	return c.getWith(ctx, of, suffix, nil, document)
}

func (c *Client) getWith(ctx context.Context, of ident.Actor, suffix string, header http.Header, document any) error {
	if !ident.ValidKey(of.Key) {
		return errBadKey()
	}
	return c.persist(ctx, of.Slice(), "reading "+of.String(), c.fetch(api.ActorPath(of)+suffix, header, document))
}

// maxLateReads of the reads that have waited for a breaker go at a time. They cannot be
// batched, and all at once would each open a connection to a node that has least to spare.
const maxLateReads = 32

// attempt is one try at a read. It is late if the read has waited for a breaker.
type attempt func(ctx context.Context, n *node, late bool) (retryAfter time.Duration, err error)

// maxExtraAttempts is how many times [Config.AttemptTimeout] a read may be given on top of the usual.
const maxExtraAttempts = 4

// fetch makes attempts at getting a document. Each begins the work anew, and a large state can take seconds to
// show. So they get longer once two have used up their time at nodes that were there to say so.
func (c *Client) fetch(path string, header http.Header, document any) attempt {
	timedOut := 0
	return func(ctx context.Context, n *node, late bool) (time.Duration, error) {
		if late {
			select {
			case c.lateReads <- struct{}{}:
				defer func() { <-c.lateReads }()
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}
		began := time.Now()
		retryAfter, err := c.requester.getJSON(ctx, n, path, header, document, time.Duration(min(max(timedOut-1, 0), maxExtraAttempts))*c.requester.attemptTimeout)
		if api.HasCode(err, api.CodeUnavailable) && time.Since(began) >= c.requester.attemptTimeout/2 {
			timedOut++
		}
		return retryAfter, err
	}
}

// persist tries a read at one node after another, those of the slice first, until
// it succeeds, fails for good, or ctx ends.
func (c *Client) persist(ctx context.Context, slice ident.Slice, doing string, try attempt) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()

	var lastErr error
	late := false
	for failures := 0; ctx.Err() == nil; failures++ {
		c.mu.Lock()
		if c.closed {
			c.mu.Unlock()
			return ErrClosed
		}
		sh := c.routing.route(slice)
		n := c.routing.pick(sh, failures)
		routed := n.silence.chosen(ctx)
		sh.reading++
		c.routing.lookLater()
		c.mu.Unlock()

		left := time.Now()
		credentials := c.requester.credentials.Load()
		retryAfter, err := try(routed, n, late)
		c.mu.Lock()
		sh.reading--
		c.mu.Unlock()
		if errors.Is(err, errMoved) {
			failures = -1 // begin again, at the host
			continue
		}
		if (api.HasCode(err, api.CodeUnauthenticated) || api.HasCode(err, api.CodeForbidden)) && c.requester.credentials.Load().Token != credentials.Token {
			failures-- // the verdict is on a token that has been replaced since, as a watch's may long have been
			continue
		}
		if err == nil && failures > 0 { // it may have been a breaker's trial
			c.mu.Lock()
			c.sends.succeeded(c.routing.find(slice), time.Now())
			c.sends.dispatch()
			c.mu.Unlock()
		}
		if err == nil || isVerdict(err) {
			return err
		}
		if ctx.Err() != nil {
			break // not the node's fault
		}
		lastErr = err
		c.mu.Lock()
		c.routing.blame(n, err)
		c.mu.Unlock()
		select {
		case <-time.After(c.jitter.backoff(failures+1, pauseAsked(err, retryAfter))):
		case <-ctx.Done():
		}
		if failures > 0 && c.sends.awaitBreaker(ctx, slice, left) {
			failures, late = -1, true // begin again, at the host
		}
	}
	if lastErr != nil {
		return fmt.Errorf("%s: %w (before that: %v)", doing, context.Cause(ctx), lastErr)
	}
	return fmt.Errorf("%s: %w", doing, context.Cause(ctx))
}
