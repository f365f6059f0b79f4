package router

import (
	"cmp"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
)

// Send applies the messages of one client's request, but for those that are nil. It never
// blocks, and calls done once for each. The sends are the router's until then.
//
// Those for this node's actors go to its host as a batch. Any that this does not settle goes on as a [call] of its own.
func (r *Router) Send(sends []*api.Send, deadline time.Time, done func(int, api.Result)) {
	request := &sendRequest{router: r, deadline: deadline, began: time.Now(), done: done}
	ready, drawn := r.Ready() == nil, r.Env.Rand.Uint64()
	var local []arrival
	for i, s := range sends {
		if s == nil {
			continue
		}
		s.Request = cmp.Or(s.Request, s.Attempt.Stamp(drawn+uint64(i)))
		switch slice := s.Actor().Slice(); {
		case ready && r.Host.Hosts(slice):
			if local == nil {
				local = make([]arrival, 0, len(sends)-i)
			}
			local = append(local, arrival{send: s, slice: slice, origin: request, place: int32(i)})
		case len(sends) == 1:
			r.singles.add(single{forward: request.call(i, s, slice)}, request.began)
		default:
			r.route(request.call(i, s, slice))
		}
	}
	if len(local) > 0 {
		admitSends(r, r.Self, local, request.began, deadline)
	}
}

// Speaks reports whether every member knows a cluster version.
func (r *Router) Speaks(version uint32) bool {
	table := r.Table()
	return table != nil && table.ClusterVersion >= version
}

// sendRequest is one call of [Router.Send].
type sendRequest struct {
	router          *Router
	began, deadline time.Time
	done            func(int, api.Result)
}

func (q *sendRequest) call(i int, s *api.Send, slice ident.Slice) *call {
	return &call{request: encodeSend(s), slice: slice, deadline: q.deadline, done: func(a *pb.Answer) { q.done(i, resultOf(a)) }}
}

// answered implements [origin].
func (q *sendRequest) answered(a *arrival, result api.Result, outcome pb.Outcome) {
	if outcome != pb.Outcome_DONE {
		c := q.call(int(a.place), a.send, a.slice)
		c.tried = q.began
		q.router.retry(c, q.router.routeOf(a.slice), q.router.Self, outcome)
		return
	}
	if err := q.router.mayAnswer(); err != nil {
		result = api.Result{Err: err}
	}
	q.done(int(a.place), result)
}

// peerCall is the [origin] of a send that another node has passed on.
type peerCall func(*pb.Answer)

func (done peerCall) answered(_ *arrival, result api.Result, outcome pb.Outcome) {
	a := &pb.Answer{Outcome: outcome}
	if result.Err != nil {
		a = final(result.Err)
	} else if outcome == pb.Outcome_DONE {
		a = acknowledgement(result.Ack, nil)
	}
	a.WaitedMs = uint32(result.Waited.Milliseconds())
	done(a)
}

func encodeSend(s *api.Send) *pb.Request {
	send := &pb.Send{
		Message: s.Message, Id: s.ID, Body: s.Body, Trace: s.Trace, Request: s.Request,
		After: s.After, MoreAfter: s.MoreAfter, AfterRequests: s.AfterRequests, AfterRefusal: s.AfterRefusal,
		Sender: s.Attempt.Sender, Attempt: s.Attempt.Number, Settle: s.Attempt.Settle, History: uint64(s.History),
		OldDoubtSeconds: uint32(min(math.Ceil(s.OldDoubt.Seconds()), math.MaxUint32)), IfState: s.IfState,
		ProducerStream: s.Producer.Stream, ProducerEpoch: s.Producer.Epoch, Retries: s.Retries,
	}
	return &pb.Request{Type: s.Type, Key: s.Key, Caller: s.Caller.Token, Batch: s.Caller.Batch, Work: &pb.Request_Send{Send: send}}
}

func decodeSend(request *pb.Request) *api.Send {
	s := request.GetSend()
	return &api.Send{
		Type: request.Type, Key: request.Key, Caller: callerOf(request), History: ident.History(s.History),
		Message: s.Message, ID: s.Id, Body: s.Body, Trace: s.Trace, Request: s.Request,
		After: s.After, MoreAfter: s.MoreAfter, AfterRequests: s.AfterRequests, AfterRefusal: s.AfterRefusal,
		Attempt:  api.Attempt{Sender: s.Sender, Number: s.Attempt, Settle: s.Settle},
		OldDoubt: time.Duration(s.OldDoubtSeconds) * time.Second, IfState: s.IfState,
		Producer: api.Producer{Stream: s.ProducerStream, Epoch: s.ProducerEpoch}, Retries: s.Retries,
	}
}
