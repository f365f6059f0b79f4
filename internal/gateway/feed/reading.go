package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	// fanOut is how many shards one page asks at a time.
	fanOut = 32
	// placesPerShard bounds what a forged cursor can have a page ask. A true one has one, but this node may not have heard of some splits.
	placesPerShard = 8
	// fullShare is enough turns to be worth the seeks of a read from the disk. A larger page has several hosts work at once.
	fullShare = 2500
	// gatherTime lets more turns come after the one that has ended a wait. A page has a cost for each
	// shard, which a reader that keeps up would otherwise pay for every turn or two.
	gatherTime = 50 * time.Millisecond
	// stragglerTime is how long a page that has turns to give waits to hear from the other shards.
	stragglerTime = 200 * time.Millisecond
)

// reading is the making of one page.
type reading struct {
	*Feed
	Query
	places []place // in place of the cursor's

	page        Page
	count, size int   // of its records
	failure     error // of some shard, which a later page may do better with
}

// place is a cursor's, and what this page has learned of it.
type place struct {
	api.FeedPlace
	backlog int
	bounds  api.FeedBounds // as confirmed since the request came, or zero
	failed  bool           // it is not read again for this page
}

// begin fixes a new reader's place in every shard. Were one left open until its first read, turns could expire unnoticed before that.
func (r *reading) begin(ctx context.Context) error {
	history, shards, err := r.shards.Layout()
	if err != nil {
		return err
	}
	r.cursor = &cursor{history: history, types: digest(r.Types, r.Keys)}
	for _, s := range shards {
		r.cursor.places = append(r.cursor.places, api.FeedPlace{Range: s})
	}
	r.cursor.narrow(r.part)
	r.open()
	if r.confirm(ctx, func() {}); r.failure != nil {
		return r.failure
	}
	for i := range r.places {
		p := &r.places[i]
		if at := slices.IndexFunc(r.Types, func(typ string) bool { return !slices.Contains(p.bounds.Types, typ) }); at >= 0 {
			return Unrecorded{r.Types[at]}
		}
		if p.Recoveries, p.Next = p.bounds.Recoveries, p.bounds.Next; r.start == api.FeedOldest {
			p.Next = p.bounds.Oldest
		}
	}
	if r.start == api.FeedCopy {
		r.cursor.copyFrom = journal.CursorAt(r.part.Start)
	}
	return nil
}

func (r *reading) resume() error {
	history, shards, err := r.shards.Layout()
	if err != nil {
		return err
	} else if history != r.cursor.history {
		return api.Errorf(api.CodeExpired, "this cursor is from before a restore or a forced recovery, which may have lost turns that its reader has, or it is another cluster's; "+
			`begin again without a cursor, and with "start": "copy" to get every actor as it is now`)
	} else if len(r.cursor.places) > placesPerShard*len(shards) {
		return errCursor
	}
	r.open()
	return nil
}

func (r *reading) open() {
	r.places = make([]place, len(r.cursor.places))
	for i, p := range r.cursor.places {
		r.places[i].FeedPlace = p
	}
}

func (r *reading) full() bool { return r.count >= r.limit || r.size >= limits.FeedFull }

func (r *reading) add(list *[]api.FeedRecords, records api.FeedRecords) {
	if records.Count > 0 {
		*list, r.count, r.size = append(*list, records), r.count+records.Count, r.size+len(records.JSON)
	}
}

// copy fills the page with actors, one type after another.
func (r *reading) copy(ctx context.Context) error {
	c, due := r.cursor, halfway(ctx)
	for progress := false; c.copyFrom != nil && !r.full() && (!progress || time.Now().Before(due)); progress = true {
		switch at := journal.Cursor(c.copyFrom).Slice(); {
		case at >= r.part.End && c.copyType == len(r.Types)-1:
			c.copyType, c.copyFrom = 0, nil
			return nil
		case at >= r.part.End:
			c.copyType, c.copyFrom = c.copyType+1, journal.CursorAt(r.part.Start)
		case at < r.part.Start: // the cursor was a wider part's
			c.copyFrom = journal.CursorAt(r.part.Start)
		}
		read, err := r.shards.Actors(ctx, api.FeedCopyRead{
			Type: r.Types[c.copyType], From: c.copyFrom, End: r.part.End, Limit: r.limit - r.count, Bytes: limits.FeedFull - r.size,
		})
		if err != nil && progress {
			break // the next page will say, if it lasts
		} else if err != nil {
			return err
		}
		r.add(&r.page.Actors, read.FeedRecords)
		c.copyFrom = read.Next
	}
	return nil
}

// follow fills the page with turns. It leaves it empty only if the reader has caught up, or has passed much that is not for it.
func (r *reading) follow(ctx context.Context, stopWaiting <-chan struct{}) error {
	if err := r.wait(ctx, stopWaiting); err != nil || r.count > 0 {
		return err
	}
	due := halfway(ctx)
	if backlog, _ := r.lookout.survey(r.places); backlog >= r.limit {
		if err := r.read(ctx); err != nil || r.count > 0 {
			return err
		}
	}
	for again := true; again; again = r.count == 0 && !r.caughtUp() && time.Now().Before(due) {
		// A shard that is failing over must not hold up the turns of the others.
		confirming, stop := context.WithCancel(ctx)
		r.confirm(confirming, sync.OnceFunc(func() { time.AfterFunc(stragglerTime, stop) }))
		stop()
		if backlog, _ := r.lookout.survey(r.places); backlog == 0 {
			break
		} else if err := r.read(ctx); err != nil {
			return err
		}
	}
	if r.page.CaughtUp = r.caughtUp(); r.count == 0 && !r.page.CaughtUp {
		return r.failure
	}
	return nil
}

// wait reads the shards that have news, until the page has a turn or the query's wait is over.
func (r *reading) wait(ctx context.Context, stop <-chan struct{}) error {
	over := time.NewTimer(r.Wait)
	defer over.Stop()
	for until := time.Now().Add(r.Wait); r.count == 0 && time.Now().Before(until); {
		backlog, changed := r.lookout.survey(r.places)
		var gathered <-chan time.Time
		if backlog > 0 && backlog < r.limit {
			changed, gathered = nil, time.After(gatherTime)
		}
		if backlog < r.limit {
			select {
			case <-changed:
				if _, err := r.shards.History(); err != nil { // as in a minority, where another node would do better
					return err
				}
				continue
			case <-gathered:
				r.lookout.survey(r.places)
			case <-over.C:
				return nil
			case <-stop:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := r.read(ctx); err != nil {
			return err
		} else if r.failure != nil {
			break // and have the reader ask again, perhaps elsewhere
		}
	}
	return nil
}

func (r *reading) caughtUp() bool {
	return !slices.ContainsFunc(r.places, func(p place) bool {
		return p.bounds.Next == 0 || p.bounds.Recoveries != p.Recoveries || p.Next < p.bounds.Next
	})
}

// confirm learns the bounds of every place that lacks them. It calls news for those that have turns to read.
func (r *reading) confirm(ctx context.Context, news func()) {
	for again := true; again; {
		errs := make([]error, len(r.places))
		r.each(r.inTurn(func(p *place) bool { return p.bounds.Next == 0 && !p.failed }), func(i int, p *place) {
			if errs[i] = ctx.Err(); errs[i] != nil {
				return
			}
			if p.bounds, errs[i] = r.shards.Bounds(ctx, p.Range.Start); errs[i] == nil {
				if r.lookout.note(p.Range.Start, p.bounds); backlog(p.FeedPlace, p.bounds) > 0 {
					news()
				}
			}
		})
		var uppers []place
		for i := range r.places {
			if p := &r.places[i]; errs[i] != nil {
				p.failed, r.failure = true, cmp.Or(r.failure, errs[i])
			} else if !p.failed {
				uppers = append(uppers, p.split(p.bounds.End)...)
			}
		}
		again = r.insert(uppers)
	}
}

// read moves the places that have a backlog on, as far as the page has room. It fails if one of them never can move.
func (r *reading) read(ctx context.Context) (final error) {
	served, shares := r.share()
	var mu sync.Mutex
	var uppers []place
	r.each(served, func(i int, p *place) {
		mu.Lock()
		wanted := r.size < limits.FeedFull && final == nil
		mu.Unlock()
		if !wanted {
			return
		}
		read, err := r.shards.Turns(ctx, api.FeedRead{
			From: p.FeedPlace, Types: r.Types, States: r.states, Limit: shares[i], Bytes: limits.FeedFull / r.limit * shares[i],
		})
		mu.Lock()
		defer mu.Unlock()
		switch problem, _ := errors.AsType[*api.Error](err); {
		case problem != nil && (!problem.Code.Retryable() || problem.Code == api.CodeHandlerFailed):
			final = err
		case err != nil:
			r.lookout.note(p.Range.Start, api.FeedBounds{})
			p.failed, r.failure = true, cmp.Or(r.failure, err)
		case r.size < limits.Answer: // or else it is read again for another page
			r.lookout.note(p.Range.Start, read.Bounds)
			r.add(&r.page.Turns, read.FeedRecords)
			uppers = append(uppers, p.split(read.Bounds.End)...)
			p.Next = read.Next
		}
	})
	r.insert(uppers)
	return final
}

// share divides the page among the places that have a backlog. If that is too much for it, they take turns,
// since few large reads cost less than many small ones. The next page begins after the last that is served.
func (r *reading) share() (served []int, shares map[int]int) {
	shares, room := map[int]int{}, r.limit-r.count
	for _, i := range r.inTurn(func(p *place) bool { return p.backlog > 0 }) {
		if room > 0 {
			shares[i], served = min(r.places[i].backlog, room, fullShare), append(served, i)
			room, r.cursor.first = room-shares[i], r.places[i].Range.End%ident.Slices
		}
	}
	for _, i := range served { // more has come meanwhile
		shares[i] += room / len(served)
	}
	return served, shares
}

// inTurn lists some places by index, from the one whose turn it is.
func (r *reading) inTurn(wanted func(*place) bool) (indices []int) {
	first := max(slices.IndexFunc(r.places, func(p place) bool { return p.Range.Start >= r.cursor.first }), 0)
	for n := range r.places {
		if i := (first + n) % len(r.places); wanted(&r.places[i]) {
			indices = append(indices, i)
		}
	}
	return indices
}

// each calls f for some places, several at a time.
func (r *reading) each(indices []int, f func(int, *place)) {
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(fanOut, len(indices)) {
		workers.Go(func() {
			for n := int(taken.Add(1)); n <= len(indices); n = int(taken.Add(1)) {
				f(indices[n-1], &r.places[indices[n-1]])
			}
		})
	}
	workers.Wait()
}

// split cuts a place at its shard's end, and returns the rest, if there is any. That goes on from the same number in another shard.
func (p *place) split(end ident.Slice) []place {
	if end >= p.Range.End {
		return nil
	}
	upper := place{FeedPlace: p.FeedPlace}
	p.Range.End, upper.Range.Start = end, end
	return []place{upper}
}

// insert adds places that splits have made, and reports whether there were any.
func (r *reading) insert(uppers []place) bool {
	if len(uppers) == 0 {
		return false
	}
	r.places = append(r.places, uppers...)
	slices.SortFunc(r.places, func(a, b place) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	return true
}

// halfway is when half of the time that ctx has left is gone.
func halfway(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return time.Now().Add(time.Until(deadline) / 2)
}
