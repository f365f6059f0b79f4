package feed

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	// maxHelpers bounds the questions of all a node's pages, beyond one each, and so their memory.
	maxHelpers = 16 * fanOut
	// maxBeginnings is how many new readers fix their places at a time. Each needs an answer from every shard, so
	// in a crowd all would fail together. The others wait for half of their time at most.
	maxBeginnings = 8
	// promptStart is how long after a reader's request its shards may say what "now" is.
	promptStart = 50 * time.Millisecond
	// placesPerShard bounds what a forged cursor can have a page ask. A true one has one, but this node may not have heard of some splits.
	placesPerShard = 8
	// fullShare is enough turns to be worth the seeks of a read from the disk. A larger page has several hosts work at once.
	fullShare = 2500
	// gatherTime lets more turns come after the one that has ended a wait. A page has a cost for each
	// shard, which a reader that keeps up would otherwise pay for every turn or two.
	gatherTime = 50 * time.Millisecond
	// stragglerTime is how long a page that has turns to read waits for any of the other shards to answer. One
	// that is known to be slow gets up to maxSlack more.
	stragglerTime, maxSlack = 200 * time.Millisecond, 2 * time.Second
	// overfull is the size that a page passes only by a single shard's answer.
	overfull = limits.FeedFull + limits.FeedFull/4
)

// reading is the making of one page.
type reading struct {
	*Feed
	Query
	places []place // in place of the cursor's

	page        Page
	count, size int   // of its records
	moved       bool  // its cursor is further than the request's
	failure     error // of some shard, which a later page may do better with
}

// place is a cursor's, and what this page has learned of it.
type place struct {
	api.FeedPlace
	backlog int
	bounds  api.FeedBounds // as confirmed since the request came, or zero
	late    bool           // it was asked for them, and the page went on without
	failed  bool           // it is not read again for this page
}

// begin fixes a new reader's place in every shard. Were one left open until its first read, turns could expire unnoticed before that.
func (r *reading) begin(ctx context.Context) error {
	came := time.Now()
	select {
	case r.beginnings <- struct{}{}:
	case <-time.After(time.Until(halfway(ctx))):
		return api.Errorf(api.CodeOverloaded, "too many readers of the feed are beginning on this node; retry")
	}
	defer func() { <-r.beginnings }()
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
	if err := r.confirmAll(ctx); err != nil {
		return err
	}
	for i := range r.places {
		p := &r.places[i]
		if at := slices.IndexFunc(r.Types, func(typ string) bool { return !slices.Contains(p.bounds.Types, typ) }); at >= 0 {
			return r.unrecorded(ctx, r.Types[at], shards)
		}
		if p.Recoveries, p.Next = p.bounds.Recoveries, p.bounds.Next; r.start == api.FeedOldest {
			p.Next = p.bounds.Oldest
		}
	}
	if r.start == api.FeedCopy {
		r.cursor.copyFrom = journal.CursorAt(r.part.Start)
	}
	if r.start == api.FeedNow && time.Since(came) > promptStart {
		if err := r.rewind(ctx, came); err != nil {
			return err
		}
	}
	r.moved = true
	return nil
}

// rewind takes each place back to where its shard was at a time. Sends that have waited
// for a failover beside the reader may have been served first, and it would skip their turns.
func (r *reading) rewind(ctx context.Context, to time.Time) error {
	errs := make([]error, len(r.places))
	r.each(r.inTurn(func(*place) bool { return true }), func(i int, p *place) {
		var next uint64
		if next, errs[i] = r.shards.NextAgo(ctx, p.Range.Start, time.Since(to)); next != 0 {
			p.Next = min(p.Next, max(next, p.bounds.Oldest))
		}
	})
	return cmp.Or(errs...)
}

// unrecorded is the error for a type that one shard does not feed. Shards of other parts may show that a deploy is under way.
func (r *reading) unrecorded(ctx context.Context, typ string, shards []ident.Range) error {
	for _, s := range shards {
		if !s.Overlaps(r.part) {
			r.places = append(r.places, place{FeedPlace: api.FeedPlace{Range: s}})
		}
	}
	if err := r.confirmAll(ctx); err != nil {
		return err
	}
	return Unrecorded{typ, slices.ContainsFunc(r.places, func(p place) bool { return slices.Contains(p.bounds.Types, typ) })}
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
		c.copyFrom, r.moved = read.Next, true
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
		r.confirmPrompt(ctx, due)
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

// confirmAll learns the bounds of every place. It ends at the first failure, since the rest would then be asked in vain.
func (r *reading) confirmAll(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	r.confirm(ctx, func(_ *place, err error) {
		if err != nil {
			stop(errLeftOut)
		}
	})
	return r.failure
}

// confirmPrompt learns the bounds of the places whose shards answer promptly, so that one which is failing over holds
// up no others. It gives up on the rest only when there are turns to read, and then at a silence, or when they are due.
func (r *reading) confirmPrompt(ctx context.Context, due time.Time) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	heard, slack := r.lookout.expect(r.places)
	timer := time.AfterFunc(math.MaxInt64, func() { stop(errLeftOut) })
	defer timer.Stop()
	var news atomic.Bool
	hurry := func(backlog int) {
		if backlog > 0 && !news.Swap(true) || news.Load() && time.Now().Before(due) {
			timer.Reset(stragglerTime + max(min(slack, time.Until(due)), 0))
		}
	}
	known, _ := r.lookout.survey(r.places)
	hurry(known)
	r.confirm(ctx, func(p *place, _ error) { hurry(backlog(p.FeedPlace, p.bounds)) })
	for _, p := range r.places {
		if p.late && p.unconfirmed() {
			r.lookout.noteLate(p.Range.Start, heard[p.Range.Start])
		}
	}
}

// errLeftOut ends questions whose answers the page does without. Their places have not failed, and may be asked again.
var errLeftOut = errors.New("the page has gone on without this shard")

func (p *place) unconfirmed() bool { return p.bounds.Next == 0 && !p.failed }

// confirm learns the bounds of every place that lacks them, and tells of each answer as it comes.
func (r *reading) confirm(ctx context.Context, answered func(*place, error)) {
	for again := true; again; {
		errs := make([]error, len(r.places))
		r.each(r.inTurn((*place).unconfirmed), func(i int, p *place) {
			began, err := time.Now(), ctx.Err()
			if err == nil {
				p.bounds, err = r.shards.Bounds(ctx, p.Range.Start)
				p.late = err != nil
			}
			if err == nil {
				r.lookout.noteConfirmed(p.Range.Start, p.bounds, time.Since(began))
			} else if context.Cause(ctx) == errLeftOut {
				return
			}
			errs[i] = err
			answered(p, err)
		})
		var uppers []place
		for i := range r.places {
			if p := &r.places[i]; errs[i] != nil {
				p.failed, r.failure = true, cmp.Or(r.failure, errs[i])
			} else if !p.failed && p.bounds.Next != 0 {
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
	answers, size := map[int]api.FeedTurns{}, r.size
	r.each(served, func(i int, p *place) {
		mu.Lock()
		wanted := size < limits.FeedFull && final == nil
		mu.Unlock()
		if !wanted {
			return
		}
		read, err := r.shards.Turns(ctx, api.FeedRead{
			From: p.FeedPlace, Types: r.Types, States: r.states, Limit: shares[i], Bytes: limits.FeedFull / r.limit * shares[i],
			NoLargeState: i != served[0], // a page has room for one, and so has a small node
		})
		mu.Lock()
		defer mu.Unlock()
		switch {
		case isFinal(err):
			final = err
		case err != nil:
			r.lookout.note(p.Range.Start, api.FeedBounds{})
			p.failed, r.failure = true, cmp.Or(r.failure, err)
		case r.states && i != served[0] && read.Next == p.Next && p.Next < read.Bounds.Next: // it has such a state, and waits to be first
			r.lookout.note(p.Range.Start, read.Bounds)
		case size < limits.Answer || i == served[0]: // or else it is read again for another page
			r.lookout.note(p.Range.Start, read.Bounds)
			answers[i], size = read, size+len(read.JSON)
		}
	})
	r.take(served, answers)
	return final
}

// take adds answers to the page in turn, and not as they came, or the nearest shards would always fill it.
// The next page begins with the first for which there was no room.
func (r *reading) take(served []int, answers map[int]api.FeedTurns) {
	var uppers []place
	whole := true
	for _, i := range served {
		p := &r.places[i]
		if read, ok := answers[i]; ok && (r.count == 0 || read.Count == 0 || r.size+len(read.JSON) <= overfull) {
			r.add(&r.page.Turns, read.FeedRecords)
			uppers = append(uppers, p.split(read.Bounds.End)...)
			r.moved, p.Next = r.moved || read.Next != p.Next, read.Next
		} else if whole && !p.failed {
			r.cursor.first, whole = p.Range.Start, false
		}
	}
	r.insert(uppers)
}

// isFinal reports whether a later page would meet the same error.
func isFinal(err error) bool {
	problem, ok := errors.AsType[*api.Error](err)
	return ok && (!problem.Code.Retryable() || problem.Code == api.CodeHandlerFailed)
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
	work := func() {
		for n := int(taken.Add(1)); n <= len(indices); n = int(taken.Add(1)) {
			f(indices[n-1], &r.places[indices[n-1]])
		}
	}
	var helpers sync.WaitGroup
	for range min(fanOut, len(indices)) - 1 {
		select {
		case r.helpers <- struct{}{}:
			helpers.Go(func() {
				defer func() { <-r.helpers }()
				work()
			})
		default:
		}
	}
	work()
	helpers.Wait()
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
