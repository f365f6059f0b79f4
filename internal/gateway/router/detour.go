package router

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Two nodes can both be in the majority, and both host shards, without reaching
// each other. Gossip finds its way round such a cut, so it sees nothing wrong
// and nothing moves. Requests must find their way round too, or mail between
// the two would wait for the heal. From cluster version 8 on the transport finds a path too. A
// detour is there sooner, needs no connection of its own, and also avoids a link that is only slow.
//
// A detour is looked for (scout.go) only after the direct way has failed, whether by silence
// or by a refusal, which may be a firewall's, or has proved slow. Once one is known, requests take it at
// once, since a dial can take longer to fail than their callers allow. Beside them
// the direct way is checked, and the detour ends when that works.

// detour is a way to a node through another.
type detour struct {
	to, via ident.Node
	// keepUntil is set if the direct way works, but slowly. A check of that would pass once nothing else used it.
	keepUntil time.Time

	checkingDirect, checkingItself atomic.Bool // one of each is under way at a time
}

// detourTo returns nil if requests to the node go directly.
func (r *Router) detourTo(to ident.Node) *detour {
	if d, ok := r.detours.Load(to); ok {
		return d.(*detour)
	}
	return nil
}

// take puts an encoded request to a node by a detour.
func (r *Router) take(d *detour, request []byte, deadline time.Time, done func(*pb.Answer)) {
	r.checkDirect(d)
	r.askVia(d.via, d.to, request, deadline, func(a *pb.Answer) {
		if a.Outcome != pb.Outcome_DONE {
			r.checkDetour(d)
		}
		done(a)
	})
}

func (r *Router) askVia(via, to ident.Node, request []byte, deadline time.Time, done func(*pb.Answer)) {
	payload := codec.Encode(&pb.Detour{To: uint64(to), Request: request, TimeoutMs: timeoutMs(deadline)})
	r.Transport.Go(via, transport.KindDetour, payload, deadline.Add(answerGrace), func(data []byte, err error) { done(answerFrom(data, err)) })
}

// checkDirect ends a detour if its node answers directly.
func (r *Router) checkDirect(d *detour) {
	if time.Now().Before(d.keepUntil) || d.checkingDirect.Swap(true) {
		return
	}
	r.Transport.Go(d.to, transport.KindActor, ping, time.Now().Add(openAfter), func(_ []byte, err error) {
		if err == nil {
			r.detours.CompareAndDelete(d.to, d)
		}
		d.checkingDirect.Store(false)
	})
}

// checkDetour ends a detour if it no longer gets through. A request that has failed does
// not show that: the node may have been slow over it, or have ceased to host its shard.
func (r *Router) checkDetour(d *detour) {
	if d.checkingItself.Swap(true) {
		return
	}
	r.askVia(d.via, d.to, ping, time.Now().Add(r.scoutTimeout()), func(a *pb.Answer) {
		if a.Hosted == nil {
			r.detours.CompareAndDelete(d.to, d)
		}
		d.checkingItself.Store(false)
	})
}

// ping is a probe that is answered at once, and waits in no admission queue.
var ping = func() []byte {
	request := atSlice(0)
	request.Work = &pb.Request_Probe{Probe: &pb.Probe{}}
	return codec.Encode(request)
}()

// passOn is the go-between's part. It takes no detour itself, so none can loop.
func (r *Router) passOn(_ ident.Node, payload []byte, answer func([]byte)) {
	var d pb.Detour
	if err := d.UnmarshalVT(payload); err != nil {
		answer(codec.Encode(final(api.Errorf(api.CodeInvalid, "malformed detour between nodes: %v", err))))
		return
	}
	to := ident.Node(d.To)
	if !r.Willing(to) {
		answer(codec.Encode(&pb.Answer{Outcome: pb.Outcome_NOT_HOST}))
		return
	}
	r.Transport.Go(to, transport.KindActor, d.Request, deadlineIn(d.TimeoutMs).Add(answerGrace), func(data []byte, err error) {
		if err != nil {
			data = codec.Encode(answerFrom(nil, err))
		}
		answer(data)
	})
}
