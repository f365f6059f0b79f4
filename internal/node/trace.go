package node

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/ops/tracing"
)

// actors is the router, with a span around each send if the node traces.
func (l *life) actors() gateway.Actors {
	if l.tracer == nil {
		return l.router
	}
	return traced{l.router, l.tracer}
}

type traced struct {
	gateway.Actors
	tracer *tracing.Tracer
}

// Send's span covers what the turn's does not: finding the host, the mailbox, and
// any wait for a failover.
func (t traced) Send(s *api.Send, deadline time.Time, done func(api.Result)) {
	span := t.tracer.Begin(s.Trace, tracing.Server)
	if span == nil {
		t.Actors.Send(s, deadline, done)
		return
	}
	span.Name("send", s.Type, s.Message)
	span.Text("keelhaul.actor", s.Actor().String())
	span.Text("keelhaul.id", s.ID)
	s.Trace = span.Traceparent()
	t.Actors.Send(s, deadline, func(r api.Result) {
		failure := ""
		if r.Err != nil {
			failure = string(r.Err.Code)
		}
		span.Number("keelhaul.position", uint64(r.Ack.Position))
		span.End(failure)
		done(r)
	})
}
