package router

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
)

// callOverhead is what a request holds besides its own bytes, while it is in the admission queue.
const callOverhead = 1 << 10

// handle serves another node's request.
func (r *Router) handle(from ident.Node, payload []byte, answer func([]byte)) {
	done := func(a *pb.Answer) { answer(codec.Encode(a)) }
	request, err := decodeRequest(payload)
	if err != nil {
		done(final(api.Errorf(api.CodeInvalid, "malformed request between nodes: %v", err)))
		return
	}
	r.admit(from, request, deadlineIn(request.TimeoutMs), done)
}

func decodeRequest(payload []byte) (*pb.Request, error) {
	request := new(pb.Request)
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if parcel := request.GetParcel(); parcel != nil {
		return request, checkParcel(request, parcel)
	} else if request.Slice != nil {
		if *request.Slice >= ident.Slices || request.GetProbe() == nil && request.GetListStuck() == nil && request.GetListCalls() == nil && request.GetValues() == nil && request.GetScan() == nil && request.GetListActors() == nil && request.GetFeed() == nil && request.GetIndex() == nil &&
			request.GetSearchTurns() == nil && request.GetUsage() == nil {
			return nil, errors.New("bad slice")
		}
	} else if !ident.ValidKey(request.Key) {
		return nil, errors.New("bad key")
	}
	if s := cmp.Or(request.GetSend(), request.GetFirstAnswer()); s != nil && s.Id == "" {
		return nil, errors.New("a send without an id")
	}
	if d := request.GetDelivery(); d != nil && !validDelivery(d) {
		return nil, errors.New("bad delivery")
	}
	return request, nil
}

// admit is the one way to this node's host, for its own gateway and relays and for every
// other node's. The request waits its turn in the admission queue, and the answer says for how long.
func (r *Router) admit(from ident.Node, request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	slice := sliceOf(request)
	if probe := request.GetProbe(); probe != nil {
		r.serveProbe(probe, done)
		return
	} else if request.GetParcel() != nil {
		r.serveParcel(from, request, deadline, done)
		return
	} else if r.Ready() != nil || !r.Host.Hosts(slice) {
		done(answerOf(nil, host.ErrNotHost))
		return
	} else if request.GetDelivery() != nil {
		r.serveDelivery(from, request, deadline, done)
		return
	} else if request.GetSend() != nil {
		admitSends(r, from, []arrival{{send: decodeSend(request), slice: slice, origin: peerCall(done)}}, time.Now(), deadline)
		return
	}
	size := request.SizeVT()
	task := &admission.Task{
		Flow: admission.Flow{Class: admission.Client, Node: from, Caller: callerOf(request)},
		Cost: admission.CostOf(size), Bytes: callOverhead + size, Deadline: deadline,
	}
	task.Start = func(waited time.Duration, refusal *api.Error) {
		answer := func(a *pb.Answer) {
			if a.WaitedMs = uint32(waited.Milliseconds()); len(a.Json) > 0 {
				a.Outline = r.outlineFor(request)
			}
			done(a)
		}
		switch refusal {
		case nil:
			r.serve(request, deadline, answer)
		case admission.ErrStopping:
			answer(answerOf(nil, host.ErrNotHost))
		default:
			answer(final(refusal))
		}
	}
	r.Queue.Submit(task)
}

// serve gives a request to this node's host. It never passes it on.
func (r *Router) serve(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	actor := actorOf(request)
	switch work := request.Work.(type) {
	case *pb.Request_FirstAnswer:
		r.serveFirstAnswer(request, work.FirstAnswer, errNoTurn, deadline, done)
	case *pb.Request_Scan:
		r.serveScan(request, deadline, done)
	case *pb.Request_Read:
		r.Host.Read(actor, callerOf(request), deadline, func(state api.State, err error) {
			done(answerOf(&pb.Answer{Position: uint64(state.Position), Json: state.State}, err))
		})
	case *pb.Request_History:
		r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
			return document(r.Host.History(ctx, actor, ident.Position(work.History.From), int(work.History.Limit)))
		})
	case *pb.Request_ListStuck:
		r.serveList(request, deadline, done)
	case *pb.Request_Parked:
		r.serveParked(request, deadline, done)
	case *pb.Request_ListCalls:
		r.serveCalls(request, deadline, done)
	case *pb.Request_EndCall:
		r.serveEndCall(request, done)
	case *pb.Request_SearchTurns:
		serveSearch(r, request, deadline, done)
	case *pb.Request_Usage:
		serveUsage(r, request, deadline, done)
	case *pb.Request_Redo:
		serveRedo(r, request, done)
	case *pb.Request_Await:
		r.serveAwait(request, deadline, done)
	case *pb.Request_ListActors:
		r.serveActors(request, deadline, done)
	case *pb.Request_Feed:
		r.serveFeed(request, deadline, done)
	case *pb.Request_Index:
		r.serveIndex(request, deadline, done)
	case *pb.Request_Pending:
		r.read(request, deadline, done, func(ctx context.Context) *pb.Answer { return document(r.Host.Pending(ctx, actor)) })
	case *pb.Request_Values:
		r.serveValues(request, deadline, done)
	case *pb.Request_Items:
		r.serveItems(request, deadline, done)
	default:
		done(final(api.Errorf(api.CodeUnavailable, "the actor's host runs an older version, which does not know this request")))
	}
}

// read runs a read, which waits for its barrier, on a goroutine of its own.
func (r *Router) read(request *pb.Request, deadline time.Time, done func(*pb.Answer), f func(context.Context) *pb.Answer) {
	claim, err := r.Host.AdmitRead(callerOf(request), isLongPoll(request))
	if err != nil {
		done(answerOf(nil, err))
	} else if !r.spawn(func() {
		ctx, cancel := context.WithDeadline(r.ctx, deadline)
		defer cancel() // after done, since the host counts what it read until then
		answer := f(api.WithVisible(ctx, request.Visible))
		claim.Release()
		done(answer)
	}) {
		claim.Release()
		done(answerOf(nil, host.ErrNotHost))
	}
}

// acknowledgement answers a send.
func acknowledgement(ack api.Ack, err error) *pb.Answer {
	return answerOf(&pb.Answer{Position: uint64(ack.Position), Token: uint64(ack.Token), Duplicate: ack.Duplicate, TakenIn: ack.TakenIn, Erased: ack.Erased, Json: ack.Reply}, err)
}

// answerOf completes a, or replaces it if there is an error.
func answerOf(a *pb.Answer, err error) *pb.Answer {
	if err == nil {
		a.Outcome = pb.Outcome_DONE
		return a
	}
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return final(failure)
	}
	if errors.Is(err, host.ErrNotHost) {
		return &pb.Answer{Outcome: pb.Outcome_NOT_HOST}
	}
	return &pb.Answer{Outcome: pb.Outcome_LOST}
}

// document answers with a value as JSON, or with the error.
func document[T any](value T, err error) *pb.Answer {
	data, encodeErr := api.Encode(value)
	return answerOf(&pb.Answer{Json: data}, errors.Join(err, encodeErr))
}
