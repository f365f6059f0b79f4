package router

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// ListStuck returns a page of the cluster's parked messages, or of its refused ones.
func (r *Router) ListStuck(ctx context.Context, refused bool, after string) (list api.StuckList, err error) {
	list.Messages, list.Next, list.Unreachable, err = listAll[api.Stuck](ctx, r, after, func(request *pb.Request, from journal.Cursor) {
		request.Work = &pb.Request_ListStuck{ListStuck: &pb.ListStuck{Refused: refused, From: from}}
	})
	return list, err
}

// Parked returns one parked message.
func (r *Router) Parked(ctx context.Context, a ident.Actor, id string) (s api.Stuck, err error) {
	_, err = r.fetch(ctx, parkedRequest(a, id, pb.Parked_SHOW), &s)
	return s, err
}

// Unpark retries a parked message, or skips it.
func (r *Router) Unpark(ctx context.Context, a ident.Actor, id string, skip bool) (api.Unparked, error) {
	action := pb.Parked_RETRY
	if skip {
		action = pb.Parked_SKIP
	}
	answer, err := r.await(ctx, parkedRequest(a, id, action))
	return api.Unparked{Position: ident.Position(answer.GetPosition()), Token: ident.Token(answer.GetToken())}, err
}

func parkedRequest(a ident.Actor, id string, action pb.Parked_Action) *pb.Request {
	return &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_Parked{Parked: &pb.Parked{Id: id, Action: action}}}
}

func (r *Router) serveList(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	work, list := request.GetListStuck(), journal.ParkedList
	if work.Refused {
		list = journal.RefusedList
	}
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		items, next, err := r.Host.List(ctx, list, work.From)
		answer := document(items, err)
		answer.Next = next
		return answer
	})
}

func (r *Router) serveParked(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	actor, work := actorOf(request), request.GetParked()
	if work.Action != pb.Parked_SHOW {
		r.Host.Unpark(actor, work.Id, work.Action == pb.Parked_SKIP, func(ack api.Ack, err error) {
			done(answerOf(&pb.Answer{Position: uint64(ack.Position), Token: uint64(ack.Token)}, err))
		})
		return
	}
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer { return document(r.Host.Parked(ctx, actor, work.Id)) })
}
