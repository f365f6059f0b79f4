package router

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Two nodes can both be in the majority, and both host shards, without reaching
// each other. Gossip finds its way round such a cut, so it sees nothing wrong
// and nothing moves. Requests must find their way round too, or mail between
// the two would wait for the heal.
//
// A detour is looked for only after the direct way has failed, whether by silence or
// by a refusal, which may be a firewall's. Once one is known, requests take it at
// once, since a dial can take longer to fail than their callers allow. Beside them
// the direct way is checked, and the detour ends when that works.

// goBetween picks a node that may reach one that this node cannot, or zero.
// Probes try nodes at random. Other requests follow only where one got through,
// so that a host that is simply dead does not hold them up a second time.
func (r *Router) goBetween(to ident.Node, probe bool) ident.Node {
	if !r.Willing(to) {
		return 0
	}
	if proven, ok := r.detours.Load(to); ok {
		return proven.(ident.Node)
	}
	if !probe {
		return 0
	}
	members := r.Table().Members
	for i, first := 0, r.Env.Rand.IntN(len(members)); i < len(members); i++ {
		if id := members[(first+i)%len(members)].ID; id != to && id != r.Self && r.Willing(id) {
			return id
		}
	}
	return 0
}

// detour has one node put an encoded request to another.
func (r *Router) detour(via, to ident.Node, request []byte, probe bool, deadline time.Time, done func(*pb.Answer)) {
	payload := codec.Encode(&pb.Detour{To: uint64(to), Request: request, TimeoutMs: timeoutMs(deadline)})
	r.Transport.Go(via, transport.KindDetour, payload, deadline.Add(answerGrace), func(data []byte, err error) {
		a := answerFrom(data, err)
		if a.Outcome != pb.Outcome_DONE {
			r.detours.CompareAndDelete(to, via)
		} else if probe {
			r.detours.Store(to, via)
		}
		done(a)
	})
}

// checkDirect ends the detour to a node if that answers directly. One check is under way at a time.
func (r *Router) checkDirect(to ident.Node) {
	if _, checking := r.checks.LoadOrStore(to, nil); checking {
		return
	}
	request := atSlice(0)
	request.Work = &pb.Request_Probe{Probe: &pb.Probe{}}
	r.Transport.Go(to, transport.KindActor, codec.Encode(request), time.Now().Add(openAfter), func(_ []byte, err error) {
		if err == nil {
			r.detours.Delete(to)
		}
		r.checks.Delete(to)
	})
}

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
