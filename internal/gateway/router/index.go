package router

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// indexAtOnce is how many shards a query asks at a time.
const indexAtOnce = 128

// indexQuery asks the shards' hosts about some values of an index. It fails rather than leave a shard out.
type indexQuery struct {
	router *Router
	index  app.Index
	values app.IndexRange
}

// CountIndex counts the actors that have some values. With an empty range it only finds out whether the index is ready.
func (r *Router) CountIndex(ctx context.Context, x app.Index, values app.IndexRange) (api.IndexCount, error) {
	shards, err := r.shardRanges()
	if err != nil {
		return api.IndexCount{}, err
	}
	q := indexQuery{r, x, values}
	var count atomic.Int64
	err = inParallel(ctx, shards, func(ctx context.Context, in ident.Range) error {
		return q.ask(ctx, in, func(work *pb.IndexRead) { work.Count = true }, func(_ ident.Range, a *pb.IndexAnswer) { count.Add(a.Count) })
	})
	return api.IndexCount{Count: count.Load()}, err
}

// ConfirmNoIndex fails unless every shard's host says that its program has no such index.
func (r *Router) ConfirmNoIndex(ctx context.Context, typ, name string) error {
	shards, err := r.shardRanges()
	if err != nil {
		return err
	}
	q := indexQuery{router: r, index: app.Index{Type: typ, Name: name}}
	return inParallel(ctx, shards, func(ctx context.Context, in ident.Range) error {
		return q.ask(ctx, in, func(work *pb.IndexRead) { work.Absence = true }, func(ident.Range, *pb.IndexAnswer) {})
	})
}

// QueryIndex returns a page of the actors that have some values.
//
// It first finds the page's places, for which the shards read only entries. Then it has the
// positions of just those looked up, since a head costs a hundred times what an entry does.
func (r *Router) QueryIndex(ctx context.Context, x app.Index, values app.IndexRange, cursor string, limit int) (page api.IndexPage, _ error) {
	q := indexQuery{r, x, values}
	after, err := q.parseCursor(cursor)
	if err != nil {
		return page, err
	}
	shards, err := r.shardRanges()
	if err != nil {
		return page, err
	}
	places, more, err := mergeFirst(ctx, shards, after, limit, q.first)
	if err != nil {
		return page, err
	} else if more {
		page.Cursor = base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint64(nil, x.ID), places[len(places)-1]...))
	}
	page.Actors, err = q.actorsAt(ctx, places)
	return page, err
}

// IndexFanOut is how many calls one query has under way.
func (r *Router) IndexFanOut() int {
	if r.Ready() != nil {
		return 0 // it fails before it makes one
	}
	return min(len(r.Table().Shards), indexAtOnce)
}

func (r *Router) shardRanges() (shards []ident.Range, _ error) {
	if err := r.Ready(); err != nil {
		return nil, err
	}
	for _, s := range r.Table().Shards {
		shards = append(shards, s.Range)
	}
	return shards, nil
}

func (q indexQuery) parseCursor(cursor string) (journal.IndexPlace, error) {
	if cursor == "" {
		return nil, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	place := journal.IndexPlace(data[min(8, len(data)):])
	switch value, a, ok := place.Parse(); {
	case err != nil || !ok || a.Type != q.index.Type:
	case binary.BigEndian.Uint64(data) != q.index.ID:
		return nil, api.Errorf(api.CodeExpired, "the cursor is of another index than %s, or of another version of it; begin again without one", q.index)
	case q.values.Contains(value):
		return place, nil
	}
	return nil, api.Errorf(api.CodeInvalid, `"cursor" must be that of an earlier page of the same query`)
}

// first is a [fetchRuns].
func (q indexQuery) first(ctx context.Context, in ident.Range, after journal.IndexPlace, limit int) (runs []run, err error) {
	err = q.ask(ctx, in, func(work *pb.IndexRead) { work.After, work.Limit = after, uint32(limit) }, func(in ident.Range, a *pb.IndexAnswer) {
		found := run{slices: in}
		for _, p := range a.Places {
			found.places = append(found.places, p)
		}
		runs = append(runs, found)
	})
	return runs, err
}

// actorsAt leaves out those that have lost their places meanwhile.
func (q indexQuery) actorsAt(ctx context.Context, places []journal.IndexPlace) ([]api.IndexedActor, error) {
	type lookup struct {
		slices ident.Range
		places [][]byte
		actors []*api.IndexedActor
	}
	var lookups []*lookup
	actors, byShard, table := make([]api.IndexedActor, len(places)), map[ident.Shard]*lookup{}, q.router.Table()
	for i, p := range places {
		value, a, _ := p.Parse()
		if shown := q.index.Kind.Show(value); shown != nil && !q.values.IsOne() {
			actors[i].Value, _ = json.Marshal(shown)
		}
		shard := table.Locate(a.Slice())
		l := byShard[shard.ID]
		if l == nil {
			l = &lookup{slices: shard.Range}
			byShard[shard.ID], lookups = l, append(lookups, l)
		}
		actors[i].Key, l.places, l.actors = a.Key, append(l.places, p), append(l.actors, &actors[i])
	}
	err := inParallel(ctx, lookups, func(ctx context.Context, l *lookup) error {
		return q.ask(ctx, l.slices, func(work *pb.IndexRead) { work.Places = l.places }, func(_ ident.Range, a *pb.IndexAnswer) {
			for i, position := range a.Positions[:min(len(a.Positions), len(l.actors))] {
				l.actors[i].Position = max(l.actors[i].Position, ident.Position(position))
			}
		})
	})
	return slices.DeleteFunc(actors, func(a api.IndexedActor) bool { return a.Position == 0 }), err
}

// ask puts a question to each shard that has some of the slices, which is one unless it has split since the table was made.
func (q indexQuery) ask(ctx context.Context, in ident.Range, question func(*pb.IndexRead), take func(ident.Range, *pb.IndexAnswer)) error {
	// A token's queries have a queue and a window of their own, so that they keep none of its sends waiting.
	ctx = api.WithCaller(ctx, api.Caller{Token: api.CallerOf(ctx).Token + " index"})
	for in.Start < in.End {
		work := &pb.IndexRead{Name: q.index.Name, Id: q.index.ID, End: uint32(in.End), From: q.values.From, To: q.values.To}
		question(work)
		request := atSlice(in.Start)
		request.Type, request.Work = q.index.Type, &pb.Request_Index{Index: work}
		answer, err := q.router.await(ctx, request)
		if err != nil {
			return err
		}
		end := ident.Slice(answer.GetIndex().GetEnd())
		if end <= in.Start {
			return api.Errorf(api.CodeUnavailable, "a shard's host sent an answer that covers none of its slices")
		}
		take(ident.Range{Start: in.Start, End: end}, answer.Index)
		in.Start = end
	}
	return nil
}

func inParallel[T any](ctx context.Context, all []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(indexAtOnce)
	for _, one := range all {
		group.Go(func() error {
			if ctx.Err() != nil {
				return errTimedOut
			}
			return do(ctx, one)
		})
	}
	return group.Wait()
}

// serveIndex is the host's end of an [indexQuery].
func (r *Router) serveIndex(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	work, start := request.GetIndex(), sliceOf(request)
	x, values := app.Index{Type: request.Type, Name: work.Name, ID: work.Id}, app.IndexRange{From: work.From, To: work.To}
	in := ident.Range{Start: start, End: max(ident.Slice(min(work.End, ident.Slices)), start+1)}
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		if work.Absence {
			end, err := r.Host.ConfirmNoIndex(x, in)
			return answerOf(&pb.Answer{Index: &pb.IndexAnswer{End: uint32(end)}}, err)
		}
		answer := new(pb.IndexAnswer)
		return answerOf(&pb.Answer{Index: answer}, r.Host.ReadIndex(ctx, x, in, func(reader *journal.IndexReader) (err error) {
			if answer.End = uint32(reader.Slices.End); work.Count {
				answer.Count, err = reader.Count(values)
				return err
			} else if work.Limit > 0 {
				places, err := reader.First(values, work.After, int(min(work.Limit, api.MaxListed)))
				for _, p := range places {
					answer.Places = append(answer.Places, p)
				}
				return err
			}
			for _, p := range work.Places {
				position, err := reader.Position(p)
				if answer.Positions = append(answer.Positions, uint64(position)); err != nil {
					return err
				}
			}
			return nil
		}))
	})
}
