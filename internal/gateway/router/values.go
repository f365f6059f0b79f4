package router

import (
	"bytes"
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// censusAtOnce is how many shards are asked at a time. Each answer may have a megabyte of samples.
const censusAtOnce = 16

// Census counts the cluster's values, or those of some schemas. It fails rather than leave a shard out.
func (r *Router) Census(ctx context.Context, refs [][]byte) (api.Values, error) {
	if err := r.Ready(); err != nil {
		return api.Values{}, err
	}
	var mu sync.Mutex
	all := api.Values{Schemas: []api.StoredSchema{}, Counts: []api.ValueCount{}, Exact: true}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(censusAtOnce)
	for _, shard := range r.Table().Shards {
		asking.Go(func() error {
			for at := shard.Range.Start; at < shard.Range.End; { // it may have split since
				request, part := atSlice(at), api.Values{}
				request.Work = &pb.Request_Values{Values: &pb.Values{End: uint32(shard.Range.End), Refs: refs}}
				answer, err := r.fetch(ctx, request, &part)
				if err != nil {
					return err
				}
				at = journal.Cursor(answer.Next).Slice()
				mu.Lock()
				all.Add(part)
				mu.Unlock()
			}
			return nil
		})
	}
	err := asking.Wait()
	return all, err
}

// Leftovers returns a page of the old values that the sweep has left.
func (r *Router) Leftovers(ctx context.Context, after string) (api.Leftovers, error) {
	at, err := parseCursor(after)
	list := api.Leftovers{Values: []api.Leftover{}}
	for shards := 0; err == nil && at.Slice() < ident.Slices && len(list.Values) < api.MaxListed && shards < shardsInPage; shards++ {
		request, page := atSlice(at.Slice()), []api.Leftover(nil)
		request.Work = &pb.Request_Values{Values: &pb.Values{Leftovers: true, From: at}}
		var answer *pb.Answer
		answer, err = r.fetch(ctx, request, &page)
		list.Values, at = append(list.Values, page...), answer.GetNext()
	}
	list.Next = formatCursor(at)
	return list, err
}

// Outlines are those of a slice's host. They are empty if that is of a release which knows only cluster version 12.
func (r *Router) Outlines(ctx context.Context, slice ident.Slice) (p members.Program, err error) {
	// Such a host passes over the first field. It then gives a list of leftovers, which costs less than a census.
	work := &pb.Values{Outlines: true, Leftovers: true, From: journal.CursorAt(slice)}
	request := atSlice(slice)
	request.Work = &pb.Request_Values{Values: work}
	answer, err := r.await(ctx, request)
	if err == nil && bytes.HasPrefix(answer.Json, []byte("{")) {
		err = json.Unmarshal(answer.Json, &p)
	}
	return p, err
}

func (r *Router) serveValues(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	from, work := sliceOf(request), request.GetValues()
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		if work.Outlines {
			return document(r.Host.Outlines(ctx, from))
		} else if work.Leftovers {
			found, next, err := r.Host.Leftovers(ctx, from, work.From)
			answer := document(found, err)
			answer.Next = next
			return answer
		}
		found, next, err := r.Host.Census(ctx, ident.Range{Start: from, End: max(ident.Slice(min(work.End, ident.Slices)), from+1)}, work.Refs)
		answer := document(found, err)
		answer.Next = journal.CursorAt(next)
		return answer
	})
}
