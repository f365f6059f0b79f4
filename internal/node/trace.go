package node

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/ops/tracing"
)

// traceSettings does not stop a node for a bad variable: a platform may set these for all its programs at once.
func (c *Config) traceSettings() tracing.Settings {
	getenv := c.Getenv
	if getenv == nil {
		getenv = func(string) string { return "" }
	}
	settings, err := tracing.ReadSettings(c.OTLP, c.TraceSample, getenv)
	if err != nil {
		c.Env.Log.Error("this node exports no traces", "because", err)
	}
	return settings
}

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
func (t traced) Send(sends []*api.Send, deadline time.Time, done func(int, api.Result)) {
	spans := make([]*tracing.Span, len(sends))
	for i, s := range sends {
		if s == nil {
			continue
		}
		if span := t.tracer.Begin(s.Trace, tracing.Server); span != nil {
			span.Name("send", s.Type, s.Message)
			span.Text("keelhaul.actor", s.Actor().String())
			span.Text("keelhaul.id", s.ID)
			spans[i], s.Trace = span, span.Traceparent()
		}
	}
	t.Actors.Send(sends, deadline, func(i int, r api.Result) {
		if span := spans[i]; span != nil {
			failure := ""
			if r.Err != nil {
				failure = string(r.Err.Code)
			}
			span.Number("keelhaul.position", uint64(r.Ack.Position))
			span.End(failure)
		}
		done(i, r)
	})
}
