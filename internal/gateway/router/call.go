package router

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// answerGrace lets an answer that the host gives at the deadline still get here.
const answerGrace = 100 * time.Millisecond

// call is one request, over all its tries.
type call struct {
	request  *pb.Request
	slice    ident.Slice
	deadline time.Time
	done     func(*pb.Answer)
	tried    time.Time   // when it was last sent
	expiry   *time.Timer // which ends that
	// doubtful is set once a try may have had an effect.
	doubtful bool
	// futile is set if it is refused for want of a host, and ends when there is one.
	futile context.Context
}

func (r *Router) start(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	r.route(&call{request: request, slice: sliceOf(request), deadline: deadline, done: done})
}

func actorOf(request *pb.Request) ident.Actor {
	return ident.Actor{Type: request.Type, Key: request.Key}
}

func sliceOf(request *pb.Request) ident.Slice {
	if request.Slice != nil {
		return ident.Slice(*request.Slice)
	}
	return actorOf(request).Slice()
}

// atSlice begins a request for the host of a slice, and for no actor.
func atSlice(slice ident.Slice) *pb.Request { return &pb.Request{Slice: new(uint32(slice))} }

// route sends a call to where its host is thought to be, or queues it.
func (r *Router) route(c *call) {
	if err := r.Ready(); err != nil {
		c.fail(err)
		return
	}
	rt := r.routeOf(c.slice)
	if r.Host.Hosts(c.slice) {
		r.try(c, rt, r.Self)
	} else if to := rt.host(); to != 0 && !r.disowned(rt, to) {
		r.try(c, rt, to)
	} else {
		r.finder.wait(rt, c, to)
	}
}

func (r *Router) try(c *call, rt *route, to ident.Node) {
	// A relay has a window of its own, and a watcher's wait is no load.
	leave := func(time.Duration, bool) {}
	if to != r.Self && c.request.GetDelivery() == nil && !isLongPoll(c.request) {
		var ok bool
		if leave, ok = r.windows.enter(to, callerOf(c.request)); !ok {
			r.Queue.Refused(admission.ErrWindow)
			refusal := final(admission.ErrWindow)
			refusal.WaitedMs = uint32(admission.MaxWait.Milliseconds()) // as it would have, for the caller's own window
			c.finish(refusal)
			return
		}
	}
	c.tried = time.Now()
	answered := func(a *pb.Answer) {
		if a.Outcome == pb.Outcome_DROPPED {
			a = answerDropped(c.request)
		}
		if leave(waitOf(a), a.Outcome == pb.Outcome_DONE); a.Outcome == pb.Outcome_DONE {
			if err := r.mayAnswer(); err != nil {
				c.fail(err)
				return
			}
			if to != r.Self {
				a.Host = r.nameOf(to)
			}
			c.finish(a)
			return
		}
		r.retry(c, rt, to, a.Outcome)
	}
	if to != r.Self && c.request.GetDelivery() != nil {
		answered = r.whileHost(c, to, answered)
	}
	r.ask(to, c.request, c.deadline, answered)
}

// mayAnswer says why a host's answer is not to be passed on, or is nil.
func (r *Router) mayAnswer() *api.Error {
	if err := r.Ready(); err != nil { // a starved node may come to an answer long after its lease has ended
		return err
	}
	return nil
}

// retry looks for another host for a call that a node has not settled.
func (r *Router) retry(c *call, rt *route, to ident.Node, outcome pb.Outcome) {
	c.doubtful = c.doubtful || outcome == pb.Outcome_LOST
	if time.Now().Before(c.deadline) {
		r.finder.wait(rt, c, to)
		return
	}
	// A caller may allow less time than a dead host takes to fail, and so may the next.
	r.finder.forget(rt, c, to)
	c.fail(errTimedOut)
}

// ask puts a request to one node, once.
func (r *Router) ask(to ident.Node, request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	if to == r.Self {
		r.admit(r.Self, request, deadline, done)
		return
	}
	request.TimeoutMs = timeoutMs(deadline)
	if request.GetDelivery() != nil || request.GetParcel() != nil {
		deadline = deadline.Add(longestReceipt)
	}
	payload := codec.Encode(request)
	if d := r.detourTo(to); d != nil {
		r.take(d, payload, deadline, done)
		return
	}
	probe, began := request.GetProbe() != nil, time.Now()
	held := probe || isLongPoll(request) // and so late on purpose
	if !held {
		r.late.asked(to)
	}
	r.Transport.Go(to, transport.KindActor, payload, deadline.Add(answerGrace), func(data []byte, err error) {
		if !held {
			r.late.ended(to)
		}
		cut := errors.Is(err, transport.ErrNotSent) && !errors.Is(err, transport.ErrBusy)
		switch {
		case cut && probe: // a search follows any other request
			r.scoutFor(to, r.roundCut)
		case !cut && (errors.Is(err, context.DeadlineExceeded) || !held && time.Since(began) > slowAfter):
			r.scoutFor(to, r.roundSlowLink)
		}
		done(answerFrom(data, err))
	})
}

// answerFrom interprets the end of a call to another node.
func answerFrom(data []byte, err error) *pb.Answer {
	a := new(pb.Answer)
	switch {
	case errors.Is(err, transport.ErrBusy):
		return final(api.Errorf(api.CodeOverloaded, "too much is queued for the actor's host; retry shortly"))
	case errors.Is(err, transport.ErrAnswerDropped):
		return &pb.Answer{Outcome: pb.Outcome_DROPPED}
	case errors.Is(err, transport.ErrNotSent):
		return &pb.Answer{Outcome: pb.Outcome_NOT_HOST}
	case err != nil || decodeAnswer(data, a) != nil:
		return &pb.Answer{Outcome: pb.Outcome_LOST}
	}
	return a
}

// answerJSONField is the number of Answer.json, in router.proto.
const answerJSONField = 7

// decodeAnswer takes data over. A node may have no room for a second copy of a large answer.
func decodeAnswer(data []byte, a *pb.Answer) error {
	if len(data) < limits.FeedFull {
		return a.UnmarshalVT(data)
	}
	before, json, after, err := codec.CutField(data, answerJSONField)
	if err != nil {
		return err
	}
	err = errors.Join(a.UnmarshalVT(before), a.UnmarshalVT(after)) // copies: they may be kept for long
	a.Json = slices.Clip(json)
	return err
}

// answerDropped stands in for an answer that a node on its way had no memory for.
func answerDropped(request *pb.Request) *pb.Answer {
	if request.GetSend() != nil {
		return final(api.Errorf(api.CodeUnavailable, "a node had no memory for the reply; send the message again, with the same id, to get it"))
	}
	return final(admission.ErrMemory) // all else that has a large answer is a read
}

func timeoutMs(deadline time.Time) uint32 { return uint32(max(time.Until(deadline).Milliseconds(), 0)) }

func deadlineIn(ms uint32) time.Time { return time.Now().Add(time.Duration(ms) * time.Millisecond) }

func (c *call) fail(err *api.Error) { c.finish(final(err)) }

// finish answers the caller. "Not applied" is a promise, which one try cannot
// make for an earlier one that may still be on its way.
func (c *call) finish(a *pb.Answer) {
	denies, advice := speaksOfOneTry(c.request, api.Code(a.Code)), "the message may or may not be applied; retry with the same id"
	if isOrder(c.request) {
		denies, advice = a.Code != "", "the order may or may not have been carried out; see the actor's history"
	}
	if c.doubtful && denies {
		a = final(api.Errorf(api.CodeUnavailable, "the actor's host changed, so %s (the new host said: %s)", advice, a.Detail))
	}
	c.done(a)
}

// isOrder reports whether a request is an operator's order. That has no id, so its repeat is refused if it has been carried out.
func isOrder(request *pb.Request) bool {
	parked := request.GetParked()
	return request.GetEndCall() != nil || parked != nil && parked.Action != pb.Parked_SHOW
}

// speaksOfOneTry reports whether a code says "not applied" of this try alone. All do,
// but those that rest on a saved turn: a later host may have more room, another state
// or a newer program, and the earlier try may reach it. Only a read's "not found" is an answer.
func speaksOfOneTry(request *pb.Request, code api.Code) bool {
	if code == api.CodeNotFound {
		return request.GetSend() != nil
	}
	return code != "" && !code.Spent() && !code.Uncertain()
}

func final(err *api.Error) *pb.Answer {
	a := &pb.Answer{Outcome: pb.Outcome_DONE, Code: string(err.Code), Detail: err.Detail, Position: uint64(err.Position), Settled: err.Settled, ActorOnly: err.ActorOnly}
	if first := err.First; first != nil {
		a.Erased, a.FirstSameName = first.Erased, first.SameName
		if a.Position, a.Token, a.Json = uint64(first.Position), uint64(first.Token), first.Reply; first.Refused {
			a.FirstRefusal = &first.Reason
		}
	}
	return a
}
