// Package feed makes one stream for a reader out of the feeds of many shards.
//
// A reader's whole state is its [cursor], which has a place in each shard's feed. A page moves a place only past
// the turns that it carries, and a shard numbers its turns in the order of their commit. So a reader that passes each
// cursor on gets every turn once, and each actor's in order, whichever node it asks and whatever fails in between.
//
// A copy joins the turns without a gap because it fixes the places first, and reads the states afterwards.
package feed

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Shards reaches the feed of any shard, by one of its slices. Its errors are [*api.Error].
type Shards interface {
	// History changes with every restore and every forced recovery. It fails while this node answers nothing.
	History() (ident.History, error)
	// Layout adds the ranges of the shards, which may have split since.
	Layout() (ident.History, []ident.Range, error)
	// Bounds counts every turn that was acknowledged before the call.
	Bounds(ctx context.Context, slice ident.Slice) (api.FeedBounds, error)
	// NextAgo returns the number of the first turn that the shard's host has fed within so long, or 0 if there is none.
	NextAgo(ctx context.Context, slice ident.Slice, ago time.Duration) (uint64, error)
	// Await returns the bounds once they differ from the known ones, or else before ctx ends.
	Await(ctx context.Context, slice ident.Slice, known api.FeedBounds) (api.FeedBounds, error)
	Turns(ctx context.Context, q api.FeedRead) (api.FeedTurns, error)
	Actors(ctx context.Context, q api.FeedCopyRead) (api.FeedActors, error)
}

// Query is a request that has been checked.
type Query struct {
	Types  []string        // sorted, and each once
	Keys   api.KeyPrefixes // that the reader may see. The hosts leave out the others.
	Wait   time.Duration
	part   ident.Range
	cursor *cursor // nil for a new reader
	start  api.FeedStart
	states bool
	limit  int
}

// Parse checks all of a request that needs nothing of the cluster.
func Parse(r api.FeedRequest, keys api.KeyPrefixes) (q Query, err error) {
	q = Query{
		Types: slices.Compact(slices.Sorted(slices.Values(r.Types))), start: cmp.Or(r.Start, api.FeedOldest), states: r.States,
		Keys:  keys,
		limit: min(*cmp.Or(r.Limit, new(api.DefaultFeedLimit)), api.MaxFeedLimit),
		Wait:  time.Duration(min(r.WaitMs, api.MaxFeedWait.Milliseconds())) * time.Millisecond,
	}
	switch {
	case len(q.Types) == 0 || len(q.Types) > api.MaxFeedTypes:
		return q, invalid(`"types" must list 1 to %d actor types, as in ["shipment"]`, api.MaxFeedTypes)
	case slices.ContainsFunc(q.Types, func(typ string) bool { return typ == "" || strings.Contains(typ, "/") }): // the rest would pass for part of a key
		return q, invalid(`"types" must be the names of actor types, and %.200q are not`, q.Types)
	case q.limit < 1:
		return q, invalid(`"limit" must be 1 or more, not %d`, q.limit)
	case r.WaitMs < 0:
		return q, invalid(`"wait_ms" must be 0 or more, not %d`, r.WaitMs)
	case q.start != api.FeedOldest && q.start != api.FeedNow && q.start != api.FeedCopy:
		return q, invalid(`"start" must be "oldest", "now" or "copy", not %.40q`, q.start)
	}
	if q.part, err = parsePart(r.Part); err != nil || r.Cursor == "" {
		return q, err
	}
	switch q.cursor, err = parseCursor(r.Cursor); {
	case err != nil:
		return q, err
	case q.cursor.types != digest(q.Types, q.Keys) || q.cursor.copyType >= len(q.Types):
		return q, invalid("this cursor is for other types than %.200q, or for a token with other key prefixes; a reader of those must begin without one", q.Types)
	case !q.cursor.narrow(q.part):
		return q, invalid("this cursor is for another part, which does not have all of %q", cmp.Or(r.Part, "1/1"))
	}
	return q, nil
}

func invalid(format string, args ...any) error { return api.Errorf(api.CodeInvalid, format, args...) }

// Page is an [api.FeedPage] whose records are encoded.
type Page struct {
	Actors, Turns []api.FeedRecords
	Cursor        string
	CaughtUp      bool
}

// Unrecorded is the error for a new reader of a type that some shard does not feed.
type Unrecorded struct {
	Type  string
	Begun bool // another shard feeds it
}

func (u Unrecorded) Error() string { return "a shard does not feed " + u.Type }

// Feed serves a node's readers.
type Feed struct {
	shards  Shards
	lookout *lookout
	// Each has a place for every one that may be under way.
	beginnings, helpers chan struct{}
}

// New returns a feed, which does nothing until it is read.
func New(shards Shards) *Feed {
	return &Feed{shards, newLookout(shards), make(chan struct{}, maxBeginnings), make(chan struct{}, maxHelpers)}
}

// Read returns the page after a query's cursor. It waits for a turn for q.Wait, or until
// stopWaiting is closed. ctx must have a deadline, which leaves time after that.
func (f *Feed) Read(ctx context.Context, q Query, stopWaiting <-chan struct{}) (Page, error) {
	r := &reading{Feed: f, Query: q}
	var err error
	if q.cursor == nil {
		err = r.begin(ctx)
	} else {
		err = r.resume()
	}
	if err == nil && r.cursor.copyFrom != nil {
		err = r.copy(ctx)
	}
	if err == nil && r.cursor.copyFrom == nil && r.count == 0 {
		err = r.follow(ctx, stopWaiting)
	}
	// An error has no cursor, so the next request would do the same work again. If it lasts, that request gets it.
	if err != nil && (!r.moved || isFinal(err)) {
		return Page{}, err
	}
	r.cursor.places = r.cursor.places[:0]
	for _, p := range r.places {
		r.cursor.places = append(r.cursor.places, p.FeedPlace)
	}
	r.page.Cursor = r.cursor.String()
	return r.page, nil
}

// States reports whether the reader has asked for states.
func (q Query) States() bool { return q.states }
