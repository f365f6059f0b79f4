package gateway

import (
	"os"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
)

// A prototype, to measure the most that could be gained if whoever has a request's result
// also wrote the response. It has no time-out.
var useDetached = os.Getenv("KEELHAUL_TRY_DETACHED") != ""

type detacher interface{ Detach() func() }

func (x *exchange) detach(route *route) (end func()) {
	x.detached = true
	finish := x.w.(detacher).Detach()
	return func() {
		route.observe(x.status, time.Since(x.start))
		x.memory.release()
		finish()
	}
}

func (x *exchange) mayDetach() bool {
	_, ok := x.w.(detacher)
	return ok && useDetached
}

func (g *Gateway) sendDetached(x *exchange) error {
	s, err := g.parseSend(x)
	if err != nil {
		return err
	}
	end := x.detach(g.routes.send)
	s.Caller = x.caller
	g.Actors.Send(s, x.work, func(result api.Result) {
		defer end()
		g.metrics.countSends(result)
		if x.nameHost(result.Host); result.Err != nil {
			x.fail(result.Err)
			return
		}
		body := parts{last: append(make([]byte, 0, ackBytes+min(len(result.Ack.Reply), firstRead)), '{')}
		body.addAck(result.Ack)
		x.respondInParts(body, "}\n")
	})
	return nil
}

func (g *Gateway) readDetached(x *exchange) error {
	end := x.detach(g.routes.read)
	g.Actors.Read(x.actor, x.caller, x.work, func(r api.ReadResult) {
		state, err := r.State, r.Err
		defer end()
		if x.nameHost(r.Host); err != nil {
			x.fail(err)
			return
		}
		body := parts{last: append(make([]byte, 0, ackBytes+min(len(state.State), firstRead)), `{"position":`...)}
		body.last = append(strconv.AppendUint(body.last, uint64(state.Position), 10), `,"state":`...)
		body.addJSON(state.State)
		x.respondInParts(body, "}\n")
	})
	return nil
}
