package router

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// ListCalls returns a page of the cluster's pending calls to services, or of those that are failing.
func (r *Router) ListCalls(ctx context.Context, failing bool, after string) (list api.CallList, err error) {
	if t := r.Table(); t != nil { // first, so that the id is never of a later hold than the calls
		list.Held, list.Hold, list.HeldServices = t.CallsHeld(), t.Hold(), t.ServiceHolds.InForce()
	}
	list.Calls, list.Next, list.Unreachable, err = listAll[api.Call](ctx, r, after, func(request *pb.Request, from journal.Cursor) {
		request.Work = &pb.Request_ListCalls{ListCalls: &pb.ListCalls{Failing: failing, From: from}}
	})
	return list, err
}

// Released reports whether this node knows that a hold has ended.
func (r *Router) Released(hold string) bool {
	t := r.Table()
	return t != nil && t.CallsReleased.String() == hold
}

// callKeysVersion brought [Router.CallKeys].
const callKeysVersion = 13

// CallKeys returns a page of the keys of the cluster's calls. It fails if a shard does not answer.
func (r *Router) CallKeys(ctx context.Context, after string) (api.CallKeys, error) {
	page := api.CallKeys{Keys: []string{}}
	if err := r.Ready(); err != nil {
		return page, err
	} else if !r.Speaks(callKeysVersion) {
		return page, api.ErrNoCallKeysYet
	}
	from, err := parseCursor(after)
	if err != nil || from.Slice() >= ident.Slices {
		return page, err
	}
	request := atSlice(from.Slice())
	request.Work = &pb.Request_ListCalls{ListCalls: &pb.ListCalls{Keys: true, From: from}}
	var keys []string
	answer, err := r.fetch(ctx, request, &keys)
	if err != nil {
		return page, err
	}
	page.Keys, page.Next = append(page.Keys, keys...), formatCursor(answer.Next)
	return page, nil
}

// EndCall answers or skips one of an actor's calls.
func (r *Router) EndCall(ctx context.Context, a ident.Actor, order api.EndCall) error {
	work := &pb.EndCall{Id: order.ID, Reply: order.Reply, Refusal: order.Refusal}
	_, err := r.await(ctx, &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_EndCall{EndCall: work}})
	return err
}

func (r *Router) serveCalls(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	work := request.GetListCalls()
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		var page any
		var next journal.Cursor
		var err error
		if work.Keys {
			page, next, err = r.Host.CallKeys(ctx, work.From)
		} else {
			page, next, err = r.Host.Calls(ctx, work.Failing, work.From)
		}
		answer := document(page, err)
		answer.Next = next
		return answer
	})
}

func (r *Router) serveEndCall(request *pb.Request, done func(*pb.Answer)) {
	work := request.GetEndCall()
	r.Host.EndCall(actorOf(request), api.EndCall{ID: work.Id, Reply: work.Reply, Refusal: work.Refusal}, func(_ api.Ack, err error) {
		done(answerOf(new(pb.Answer), err))
	})
}
