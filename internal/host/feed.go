package host

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/host/guard"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	// feedTailPart is how many times larger a shard's budget is than the tail of its feed may grow.
	feedTailPart = 4
	// coresPerFeedPage is how many processors a node has for each page of either sort that it makes at a time.
	coresPerFeedPage = 4
	// feedBehind is the age of its next turn from which a reader counts as behind.
	feedBehind = time.Second
	// usualFeedRecord is a guess at the bytes of a turn as JSON, which saves most of a page's growing.
	usualFeedRecord = 400
)

// Feeds is a host's side of the feed. It keeps no place and no queue for a reader, so there is nothing
// for a slow one to fill, and nothing for a failover to lose.
//
// Pages are made as background work, a slice at a time, so readers get the processors' spare time and a small share
// always. One made in a piece would hold up the admission queue's round, and with that every send (journal/203).
type Feeds struct {
	host *Host
	// Each has a place for every page that may be under way, and so bounds the memory that is not yet counted.
	// Readers that keep up have their own, so that they never wait behind one that does not.
	following, catchingUp chan struct{}
}

// NewFeeds is called once for a host.
func NewFeeds(h *Host) *Feeds {
	pages := max(runtime.GOMAXPROCS(0)/coresPerFeedPage, 1)
	return &Feeds{h, make(chan struct{}, pages), make(chan struct{}, pages)}
}

// fedTypes lists the types for which a program declares a feed.
func fedTypes(types app.Registry) (names []string) {
	for name, typ := range types {
		if typ.Feed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Bounds says what the feed of a slice's shard has, with every turn that has been acknowledged.
func (f *Feeds) Bounds(ctx context.Context, slice ident.Slice) (api.FeedBounds, error) {
	sh := f.host.shardOf(slice)
	if sh == nil {
		return api.FeedBounds{}, ErrNotHost
	}
	bounds, err := sh.session.FeedBounds(ctx)
	return bounds, feedError(err)
}

// NextAgo returns the number of the first turn that this host has fed within so long, or 0 if there is none.
func (f *Feeds) NextAgo(slice ident.Slice, ago time.Duration) (uint64, error) {
	sh := f.host.shardOf(slice)
	if sh == nil {
		return 0, ErrNotHost
	}
	return sh.session.FeedNextAt(time.Now().Add(-ago)), nil
}

// Await returns the bounds once they differ from the known ones, or else when patience runs out.
func (f *Feeds) Await(ctx context.Context, slice ident.Slice, known api.FeedBounds, patience time.Duration) (api.FeedBounds, error) {
	sh := f.host.shardOf(slice)
	if sh == nil {
		return api.FeedBounds{}, ErrNotHost
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	bounds, err := sh.session.AwaitFeed(ctx, known)
	return bounds, feedError(err)
}

// Turns returns the turns that follow a place.
func (f *Feeds) Turns(ctx context.Context, q api.FeedRead) (page api.FeedTurns, err error) {
	q.Keys = api.Visible(ctx)
	page.FeedRecords, page.Bounds, err = f.makePage(ctx, q.From.Range.Start, q.From.Next, func(p *feedPage) error {
		turns, next, err := p.session.ReadFeed(q, p.pace.step)
		if page.Next = next; err != nil {
			return feedError(err)
		}
		p.text = make([]byte, 0, min(len(turns)*usualFeedRecord, q.Bytes+2*usualFeedRecord))
		p.noLargeState = q.NoLargeState
		var states map[ident.Actor]api.FeedActor
		if q.States {
			states = make(map[ident.Actor]api.FeedActor, len(turns))
		}
		for _, turn := range turns {
			if p.full(q.Bytes) {
				page.Next = turn.Number
				break
			}
			actor, known := states[turn.Actor]
			if !q.States {
				actor = api.FeedActor{Type: turn.Actor.Type, Key: turn.Actor.Key}
			} else if !known {
				if actor, err = p.withState(ctx, turn.Actor); err == errNeedsOwnPage {
					page.Next = turn.Number
					break
				} else if err != nil {
					return err
				}
				states[turn.Actor] = actor
			}
			record := api.FeedTurn{FeedActor: actor, Turn: showTurn(turn.Position, turn.Record)}
			if err := p.add(record.AppendJSON(p.text)); err != nil {
				return err
			}
		}
		return nil
	})
	return page, err
}

// Actors returns the states of a type's actors, from a place in their list up to the end of its shard at most.
func (f *Feeds) Actors(ctx context.Context, q api.FeedCopyRead) (page api.FeedActors, err error) {
	page.FeedRecords, _, err = f.makePage(ctx, journal.Cursor(q.From).Slice(), 0, func(p *feedPage) error {
		listed, next, err := p.session.Actors(ctx, ident.Actor{Type: q.Type}, q.From, min(q.Limit, api.MaxListed))
		if page.Next = next; err != nil {
			return feedError(err)
		}
		for _, l := range listed {
			a := ident.Actor{Type: q.Type, Key: l.Key}
			if p.full(q.Bytes) || a.Slice() >= q.End {
				page.Next = journal.CursorOf(a)
				break
			}
			actor, err := p.withState(ctx, a)
			if err == errNeedsOwnPage {
				page.Next = journal.CursorOf(a)
				break
			} else if err == nil && !actor.Ended { // since it was listed
				err = p.add(actor.AppendJSON(p.text))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return page, err
}

// makePage has fill make a page after the barrier of a slice's shard, and has that counted until ctx ends.
// from is the number that it begins at, or 0 for a copy.
func (f *Feeds) makePage(ctx context.Context, slice ident.Slice, from uint64, fill func(*feedPage) error) (_ api.FeedRecords, bounds api.FeedBounds, err error) {
	h := f.host
	p := &feedPage{shard: h.shardOf(slice)}
	if p.shard == nil {
		return api.FeedRecords{}, bounds, ErrNotHost
	}
	if bounds, err = p.session.FeedBounds(ctx); err != nil {
		return api.FeedRecords{}, bounds, feedError(err)
	}
	places, behind := f.following, !p.session.KeepsUp(from, feedBehind)
	if behind {
		places = f.catchingUp
	}
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
	case <-ctx.Done():
		return api.FeedRecords{}, bounds, admission.ErrProcessors
	}
	p.pace = feedPace{shard: p.shard, slice: feedSlice, rests: behind, turns: p.turns.Load(), began: time.Now()}
	if deadline, ok := ctx.Deadline(); ok {
		p.due = time.Now().Add(time.Until(deadline) / 2)
	}
	unfinished, err := h.Guard.AwaitSeries(h.TurnTimeout, func(calls *guard.Series) error {
		p.calls = calls
		return fill(p)
	})
	if unfinished != nil {
		_, err = h.checkView(unfinished.Input.Actor, "state", invoke.Return{}, err)
	}
	if err != nil {
		return api.FeedRecords{}, bounds, err
	}
	var work admission.Claim
	if !p.claimed && !h.workspace.wait(ctx, admission.Client, &work, nil, shortage{size: len(p.text) / 2}) { // it is only here and in the answer
		return api.FeedRecords{}, bounds, h.shed()
	}
	keep(ctx, work)
	return api.FeedRecords{JSON: bytes.TrimSuffix(p.text, []byte(",")), Count: p.count}, bounds, nil
}

// feedPage is records on their way to a reader.
type feedPage struct {
	*shard
	calls *guard.Series // that show its states
	text  []byte
	count int
	pace  feedPace
	due   time.Time // when it is cut short, if its states are slow to show

	noLargeState bool // see [api.FeedRead]
	claimed      bool // it has workspace for a large state, and so must not wait for more
}

// full is false for an empty page, so a reader always gets on.
func (p *feedPage) full(bytes int) bool {
	return p.count > 0 && (len(p.text) >= bytes || !p.due.IsZero() && time.Now().After(p.due))
}

// add takes the page's text with one more record.
func (p *feedPage) add(text []byte, err error) error {
	p.pace.step()
	if err != nil {
		return api.Errorf(api.CodeHandlerFailed, "a record of the feed cannot be shown as JSON: %v", err)
	}
	p.text = append(text, ',')
	p.count++
	return nil
}

var errNeedsOwnPage = errors.New("a large state comes only at the start of a page")

// load reads an actor's latest state. If its JSON may fill a page, that is counted before it is made, and until ctx ends.
func (p *feedPage) load(ctx context.Context, a ident.Actor) (position ident.Position, state app.State, err error) {
	position, state, err = p.session.ReadApplied(a)
	if err != nil || p.views[a.Type].size(len(state.Data)) < limits.FeedFull {
		return position, state, feedError(err)
	} else if p.count > 0 || p.claimed || p.noLargeState {
		return 0, app.State{}, errNeedsOwnPage
	}
	p.claimed = true
	state, err = readFrom(ctx, p.Host, a.Slice(), func(*journal.Session) (state app.State, size int, err error) {
		position, state, err = p.session.ReadApplied(a)
		return state, p.views[a.Type].size(len(state.Data)), err
	})
	return position, state, err
}

// withState reads an actor's latest state, and has the application show it.
func (p *feedPage) withState(ctx context.Context, a ident.Actor) (api.FeedActor, error) {
	if p.Types[a.Type] == nil {
		return api.FeedActor{}, api.Errorf(api.CodeUnavailable, "the host of %s runs a program without its type, and cannot show its state: %v", a, app.ErrNewer)
	}
	if p.pace.slice = followerSlice; p.pace.rests {
		p.pace.slice = statesSlice
	}
	position, state, err := p.load(ctx, a)
	if err != nil {
		return api.FeedActor{}, err
	}
	shown, err := p.calls.Run(p.quit, &invoke.Call{
		Code:  invoke.Code{Role: invoke.View, Name: a.Type},
		Input: app.Input{Actor: a, State: state},
	})
	p.views[a.Type].note(len(state.Data), len(shown.Output.Reply))
	shown, err = p.checkView(a, "state", shown, err)
	typ := p.Types[a.Type]
	record := api.FeedActor{Type: a.Type, Key: a.Key, State: shown.Output.Reply, StatePosition: position, StateVersion: typ.MigratesTo, Ended: state.Version == 0}
	if !record.Ended && typ.DependsOnForm != nil && typ.DependsOnForm(state) {
		record.StateForm = typ.Form
	}
	return record, err
}

// The making of a page runs for feedSlice at a time, and for statesSlice once it shows states. A saturated node
// lets one slice out in each round, and a reader of states needs an eighth of its time to keep up.
const feedSlice, statesSlice = time.Millisecond, 2 * time.Millisecond

// followerSlice takes the place of statesSlice for a reader that keeps up. Its work is bounded by the turns
// themselves, so a longer slice gives it no more, only sooner. It asks for no page until it has the last.
const followerSlice = 5 * time.Millisecond

// feedPace is an [admission.Slicer] that may also rest. Readers that are behind would take all the spare time, and a turn would
// then wait for a slice at each of its steps. So they rest for two thirds of the time once the shard has committed a turn.
// An idle one serves at full speed.
type feedPace struct {
	shard *shard
	slice time.Duration
	rests bool
	turns uint64 // the shard's, as the page began
	began time.Time
}

func (p *feedPace) step() {
	if time.Since(p.began) < p.slice {
		return
	}
	ended := time.Now()
	if p.shard.Queue.Yield(); p.rests && p.shard.turns.Load() != p.turns {
		time.Sleep(2*p.slice - time.Since(ended))
	}
	p.began = time.Now()
}

func feedError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, journal.ErrFeedExpired), errors.Is(err, journal.ErrFeedReset):
		return api.Errorf(api.CodeExpired, `%v; begin again without a cursor, and with "start": "copy" to make up for what was missed`, err)
	case errors.Is(err, journal.ErrFeedAhead):
		return api.Errorf(api.CodeInvalid, "%v, which this cluster cannot have given out", err)
	}
	return readError(err)
}
