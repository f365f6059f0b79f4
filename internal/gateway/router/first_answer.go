package router

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
)

var errNoTurn = api.Errorf(api.CodeNotFound, "no such message has had a turn under this id")

// FirstAnswer fetches what a message was answered when it had its turn, or [api.CodeNotFound]. It
// applies nothing. It never blocks, and calls done once.
//
// It is a request of its own, and no flag on a send: an earlier release would skip a flag, and apply the message.
func (r *Router) FirstAnswer(s *api.Send, deadline time.Time, done func(api.Result)) {
	work := &pb.Request_FirstAnswer{FirstAnswer: &pb.Send{Message: s.Message, Id: s.ID, Body: s.Body}}
	request := &pb.Request{Type: s.Type, Key: s.Key, Caller: s.Caller.Token, Batch: s.Caller.Batch, Work: work}
	r.start(request, deadline, func(a *pb.Answer) { done(resultOf(a)) })
}

func (r *Router) serveFirstAnswer(request *pb.Request, s *pb.Send, otherwise error, deadline time.Time, done func(*pb.Answer)) {
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		return acknowledgement(r.Host.FirstAnswer(ctx, actorOf(request), s.Id, s.Message, s.Body, otherwise))
	})
}
