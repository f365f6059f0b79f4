package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

const (
	// feedWait is how long a node may hold a request back. A node that has died is noticed only after that.
	feedWait = 4 * time.Second
	// feedWork is the time that a page gets beyond an attempt's usual time.
	feedWork = 2 * time.Second
	// feedStart takes its place for [FromNow], which has one attempt, and should outlast a failover.
	feedStart = 8 * time.Second
)

// FeedStart is where a reader that has no cursor begins.
type FeedStart = api.FeedStart

// The places to begin at.
const (
	FromOldest = api.FeedOldest // the oldest turn that is kept; the default
	FromNow    = api.FeedNow    // the next turn to be committed
	FromCopy   = api.FeedCopy   // every actor's state, and then every turn since
)

// FeedOptions say what to read of a feed. The zero value follows all of it, from the oldest turn that is kept.
type FeedOptions struct {
	// Cursor is that of the last page that was dealt with. Start counts only if it is empty.
	Cursor string
	Start  FeedStart
	// Part divides the actors among readers: "2/8" is the second of eight.
	Part string
	// States adds its actor's latest state to each turn.
	States bool
	// Limit is the most records in a page; 10,000 if zero. A busy cluster is slow
	// to answer whatever the size, so a reader of small pages may not keep up with it.
	Limit int
	// UntilCaughtUp ends the sequence with the first page that is CaughtUp, in place of waiting for more.
	UntilCaughtUp bool
}

// FeedPage has the Actors of a copy, or Turns, and the Cursor that comes after them. CaughtUp
// says that every turn which was acknowledged before it was asked for has now been yielded.
type FeedPage = api.FeedPage

// Feed yields the committed turns of some types, a page at a time: each turn once, and each actor's in order. It waits for
// more, and outlasts any fault, until ctx ends. A page may be empty. Save its cursor together with whatever is made of it.
//
// It ends at an error. That is one with [CodeExpired] if turns may have been missed: the cursor is older than
// the retention, or from before a restore or a forced recovery. Begin again then, with [FromCopy].
//
// [FromNow] is fixed as a watch's start is. If no node answers that attempt the feed fails, since to begin later could skip turns.
func (c *Client) Feed(ctx context.Context, types []string, o FeedOptions) iter.Seq2[FeedPage, error] {
	return c.feed(ctx, types, o, http.Header{})
}

func (c *Client) feed(ctx context.Context, types []string, o FeedOptions, header http.Header) iter.Seq2[FeedPage, error] {
	header.Set("Content-Type", "application/json")
	return func(yield func(FeedPage, error) bool) {
		request := api.FeedRequest{Types: types, Part: o.Part, Cursor: o.Cursor, Start: o.Start, States: o.States, Limit: new(cmp.Or(o.Limit, api.MaxFeedLimit))}
		pager := &feedPager{client: c, header: header, request: request, near: ident.Slice(c.jitter(ident.Slices))}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		for {
			page, err := pager.next(ctx)
			if err != nil {
				yield(FeedPage{}, err)
				return
			}
			if !yield(page, nil) || page.CaughtUp && o.UntilCaughtUp {
				return
			}
			// The first page does not wait, so that a new reader soon has a cursor to save.
			if pager.request.Cursor = page.Cursor; !o.UntilCaughtUp {
				pager.request.WaitMs = feedWait.Milliseconds()
			}
		}
	}
}

// decodeFeedPage is [api.DecodeAnswer] at twice the speed, since decoding is most of what a reader costs.
func decodeFeedPage(answer []byte, page *FeedPage) error {
	*page = FeedPage{}
	err := json.Unmarshal(answer, page, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // a body may have either
	if err == nil && (page.Cursor == "" || page.Turns == nil) {
		return errors.New(`it has no "cursor", or no "turns"`)
	}
	return err
}

// Change is a record in the feed of the actors whose state is S.
type Change[S any] struct {
	Key actor.Key[S]
	// Turn is nil in a copy.
	Turn *Turn
	// State is set in a copy, and with [FeedOptions.States]. It is as of the turn at
	// StatePosition, which may be later than Turn. Ended says that the actor stores none.
	State         S
	StatePosition uint64
	Ended         bool
}

// Changes is a page of a feed: see [FeedPage].
type Changes[S any] struct {
	Changes  []Change[S]
	Cursor   string
	CaughtUp bool
}

// Feed yields the feed of the actors whose state is S, as [Client.Feed] does.
func Feed[S any](ctx context.Context, c *Client, o FeedOptions) iter.Seq2[Changes[S], error] {
	actorType, err := typeName[S](c)
	if err != nil {
		return failed[Changes[S]](err)
	}
	return func(yield func(Changes[S], error) bool) {
		for page, err := range c.feed(ctx, []string{actorType}, o, outlineHeader[S]()) {
			var typed Changes[S]
			if err == nil {
				typed, err = changesOf[S](ctx, c, page)
			}
			if !yield(typed, err) || err != nil {
				return
			}
		}
	}
}

func changesOf[S any](ctx context.Context, c *Client, page FeedPage) (Changes[S], error) {
	changes, origin := make([]Change[S], len(page.Actors)+len(page.Turns)), c.originOf(page.Outlines)
	for i := range changes {
		var a api.FeedActor
		if turn := i - len(page.Actors); turn < 0 {
			a = page.Actors[i]
		} else {
			a, changes[i].Turn = page.Turns[turn].FeedActor, &page.Turns[turn].Turn
		}
		change := &changes[i]
		change.Key, change.StatePosition, change.Ended = actor.Key[S](a.Key), uint64(a.StatePosition), a.Ended
		if len(a.State) == 0 {
			continue
		} else if err := decode(ctx, c, origin, ident.Actor{Type: a.Type, Key: a.Key}, members.State(a.Type), a.State, &change.State); err != nil {
			return Changes[S]{}, fmt.Errorf("decoding the state of %s/%s: %w", a.Type, a.Key, err)
		}
	}
	return Changes[S]{changes, page.Cursor, page.CaughtUp}, nil
}
