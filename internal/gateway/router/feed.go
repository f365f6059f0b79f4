package router

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Feeds reaches the feed of every shard. Its errors are [*api.Error].
type Feeds struct{ Router *Router }

// Layout returns the id of the cluster's history, and the shards' ranges as this node knows them.
func (f Feeds) Layout() (history ident.History, shards []ident.Range, _ error) {
	history, err := f.History()
	if err != nil {
		return 0, nil, err
	}
	shards, err = f.Router.shardRanges()
	return history, shards, err
}

// History returns the id of the cluster's history.
func (f Feeds) History() (ident.History, error) {
	if err := f.Router.Ready(); err != nil {
		return 0, err
	}
	if history := f.Router.Table().History; history != 0 {
		return history, nil
	}
	return 0, api.Errorf(api.CodeUnavailable, "the cluster has only just been upgraded, and its history has no id yet; retry")
}

// Bounds says what the feed of a slice's shard has, with every turn that has been acknowledged.
func (f Feeds) Bounds(ctx context.Context, slice ident.Slice) (api.FeedBounds, error) {
	answer, err := f.ask(ctx, slice, &pb.Feed{})
	return boundsFrom(answer.GetFeedPage().GetBounds()), err
}

// NextAgo returns the number of the first turn that the shard's host has fed within so long, or 0 if there is none.
func (f Feeds) NextAgo(ctx context.Context, slice ident.Slice, ago time.Duration) (uint64, error) {
	if ago > journal.FeedMarksLast {
		return 0, errLateStart(ago)
	}
	answer, err := f.ask(ctx, slice, &pb.Feed{AgoMs: uint32(ago.Milliseconds())})
	return answer.GetFeedPage().GetNext(), err
}

func errLateStart(ago time.Duration) error {
	return api.Errorf(api.CodeUnavailable, "a shard took %v to say where its feed is, and to begin there could skip turns", ago.Round(time.Second/10))
}

// Await returns those bounds once they differ from the known ones, or else shortly before the deadline.
func (f Feeds) Await(ctx context.Context, slice ident.Slice, known api.FeedBounds) (api.FeedBounds, error) {
	answer, err := f.ask(ctx, slice, &pb.Feed{Known: boundsTo(known)})
	return boundsFrom(answer.GetFeedPage().GetBounds()), err
}

// Turns returns the turns that follow a place.
func (f Feeds) Turns(ctx context.Context, q api.FeedRead) (api.FeedTurns, error) {
	answer, err := f.ask(ctx, q.From.Range.Start, &pb.Feed{
		Types: q.Types, End: uint32(q.From.Range.End), Recoveries: q.From.Recoveries, Next: q.From.Next,
		States: q.States, Limit: uint32(q.Limit), Bytes: uint32(q.Bytes),
		NoLargeState: q.NoLargeState,
	})
	page := answer.GetFeedPage()
	return api.FeedTurns{FeedRecords: recordsOf(answer), Next: page.GetNext(), Bounds: boundsFrom(page.GetBounds())}, err
}

// Actors returns the states of some of a type's actors.
func (f Feeds) Actors(ctx context.Context, q api.FeedCopyRead) (api.FeedActors, error) {
	answer, err := f.ask(ctx, journal.Cursor(q.From).Slice(), &pb.Feed{
		Types: []string{q.Type}, End: uint32(q.End), CopyFrom: q.From, Limit: uint32(q.Limit), Bytes: uint32(q.Bytes),
	})
	return api.FeedActors{FeedRecords: recordsOf(answer), Next: answer.GetNext()}, err
}

func (f Feeds) ask(ctx context.Context, slice ident.Slice, work *pb.Feed) (*pb.Answer, error) {
	history, err := f.History()
	if err != nil {
		return nil, err
	}
	request := atSlice(slice)
	request.Work, work.History = &pb.Request_Feed{Feed: work}, uint64(history)
	// A token's readers have a queue and a window of their own, so that they keep none of its sends waiting.
	return f.Router.await(api.WithCaller(ctx, api.Caller{Token: api.CallerOf(ctx).Token + " feed"}), request)
}

// serveFeed is the host's end of [Feeds].
func (r *Router) serveFeed(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	slice, work, came := sliceOf(request), request.GetFeed(), time.Now()
	if ident.History(work.History) != r.Table().History {
		done(final(api.Errorf(api.CodeUnavailable, "not every node has heard of the last forced recovery yet; retry")))
		return
	}
	end, limit, bytes := ident.Slice(min(work.End, ident.Slices)), int(min(max(work.Limit, 1), api.MaxFeedLimit)), int(work.Bytes)
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		switch {
		case work.Known != nil:
			patience := time.Until(deadline) * 3 / 4 // the rest is for the way back
			bounds, err := r.feeds.Await(ctx, slice, boundsFrom(work.Known), patience)
			return answerOf(&pb.Answer{FeedPage: &pb.FeedPage{Bounds: boundsTo(bounds)}}, err)
		case work.AgoMs > 0:
			next, err := r.feeds.NextAgo(slice, time.Duration(work.AgoMs)*time.Millisecond+time.Since(came))
			return answerOf(&pb.Answer{FeedPage: &pb.FeedPage{Next: next}}, err)
		case len(work.Types) == 0 || end <= slice:
			bounds, err := r.feeds.Bounds(ctx, slice)
			return answerOf(&pb.Answer{FeedPage: &pb.FeedPage{Bounds: boundsTo(bounds)}}, err)
		case work.CopyFrom != nil:
			page, err := r.feeds.Actors(ctx, api.FeedCopyRead{Type: work.Types[0], From: work.CopyFrom, End: end, Limit: limit, Bytes: bytes})
			return answerOf(&pb.Answer{Json: page.JSON, Next: page.Next, FeedPage: &pb.FeedPage{Count: uint32(page.Count)}}, err)
		}
		from := api.FeedPlace{Range: ident.Range{Start: slice, End: end}, Recoveries: work.Recoveries, Next: work.Next}
		page, err := r.feeds.Turns(ctx, api.FeedRead{From: from, Types: work.Types, States: work.States, NoLargeState: work.NoLargeState, Limit: limit, Bytes: bytes})
		return answerOf(&pb.Answer{Json: page.JSON, FeedPage: &pb.FeedPage{Count: uint32(page.Count), Next: page.Next, Bounds: boundsTo(page.Bounds)}}, err)
	})
}

// isLongPoll reports whether a request's answer is late on purpose, and its wait no load.
func isLongPoll(request *pb.Request) bool {
	return request.GetAwait() != nil || request.GetFeed().GetKnown() != nil
}

func recordsOf(a *pb.Answer) api.FeedRecords {
	return api.FeedRecords{JSON: a.GetJson(), Count: int(a.GetFeedPage().GetCount())}
}

func boundsTo(b api.FeedBounds) *pb.FeedBounds {
	return &pb.FeedBounds{End: uint32(b.End), Recoveries: b.Recoveries, Oldest: b.Oldest, Next: b.Next, Types: b.Types}
}

func boundsFrom(b *pb.FeedBounds) api.FeedBounds {
	return api.FeedBounds{End: ident.Slice(b.GetEnd()), Recoveries: b.GetRecoveries(), Oldest: b.GetOldest(), Next: b.GetNext(), Types: b.GetTypes()}
}
