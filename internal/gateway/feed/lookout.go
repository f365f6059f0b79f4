package feed

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// longestAwait bounds one wait at a host, and so how long it outlasts the last reader.
	longestAwait = 10 * time.Second
	// failedAwaitPause keeps a shard that refuses at once from being asked all the time.
	failedAwaitPause = 250 * time.Millisecond
)

// lookout knows how far each shard's feed has come, so that a page reads only the shards that have something for
// it, and have just answered. However many readers wait on this node, a place has one long poll at its host.
//
// What it knows may be stale. That costs a read that finds nothing, or a long poll that returns at once, and never a turn.
type lookout struct {
	shards Shards

	mu      sync.Mutex
	posts   map[ident.Slice]*post // by the first slice of a place
	changed chan struct{}         // closed when a long poll next ends
}

type post struct {
	bounds  api.FeedBounds // zero if they are not known
	polling bool
	slack   time.Duration // how long it may take to confirm them
}

func newLookout(shards Shards) *lookout {
	return &lookout{shards: shards, posts: map[ident.Slice]*post{}, changed: make(chan struct{})}
}

// survey estimates the backlog of each place, and has a long poll wait on those that have none.
// The channel is closed when it is worth asking again.
func (l *lookout) survey(places []place) (total int, changed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range places {
		p := &places[i]
		at := l.at(p.Range.Start)
		if p.backlog = backlog(p.FeedPlace, at.bounds); p.failed {
			p.backlog = 0
		} else if p.backlog == 0 && p.bounds.Next > p.Next { // another reader has noted an earlier answer since
			p.backlog = backlog(p.FeedPlace, p.bounds)
		}
		if total += p.backlog; p.backlog == 0 && !at.polling && !p.failed {
			at.polling = true
			go l.poll(p.Range.Start, at.bounds)
		}
	}
	return total, l.changed
}

// backlog is at least 1 wherever a host has something to say, be it of a split or an error.
func backlog(p api.FeedPlace, b api.FeedBounds) int {
	switch {
	case b.Next == 0:
		return 0
	case b.Recoveries == p.Recoveries && b.Next > p.Next:
		return int(min(b.Next-p.Next, api.MaxFeedLimit))
	case b.Recoveries != p.Recoveries || b.Next < p.Next || b.End < p.Range.End:
		return 1
	}
	return 0
}

func (l *lookout) poll(start ident.Slice, known api.FeedBounds) {
	ctx, cancel := context.WithTimeout(context.Background(), longestAwait)
	defer cancel()
	bounds, err := l.shards.Await(ctx, start, known)
	if err != nil {
		time.Sleep(failedAwaitPause)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.at(start)
	if at.polling = false; at.bounds.SameEnd(known) { // or else a read has brought later news
		at.bounds = bounds
	}
	close(l.changed)
	l.changed = make(chan struct{})
}

// note takes a host's word. After a failure the bounds are zero, and the place is not read again until its host has answered.
func (l *lookout) note(start ident.Slice, bounds api.FeedBounds) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at(start).bounds = bounds
}

// noteConfirmed is note, with the time that the answer took.
func (l *lookout) noteConfirmed(start ident.Slice, bounds api.FeedBounds, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.at(start)
	at.bounds, at.slack = bounds, min(took, maxSlack)
}

// expect returns the unconfirmed places whose hosts have answered lately, and the slack of the slowest.
func (l *lookout) expect(places []place) (heard map[ident.Slice]bool, slack time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	heard = map[ident.Slice]bool{}
	for _, p := range places {
		if at := l.at(p.Range.Start); p.unconfirmed() && at.bounds.Next != 0 {
			heard[p.Range.Start], slack = true, max(slack, at.slack)
		}
	}
	return heard, slack
}

// noteLate is for a host that a page has gone on without, and that may have had its slack. It is down, or far away.
// A long poll tells which, and pages then wait longer for it. One that is slower than they ever wait is read unconfirmed.
func (l *lookout) noteLate(start ident.Slice, hadSlack bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.at(start)
	if hadSlack && at.slack < maxSlack {
		at.bounds = api.FeedBounds{}
	}
	at.slack = min(2*at.slack+stragglerTime, maxSlack)
}

func (l *lookout) at(start ident.Slice) *post {
	if l.posts[start] == nil {
		l.posts[start] = new(post)
	}
	return l.posts[start]
}
