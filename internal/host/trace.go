package host

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/ops/tracing"
)

// traceTurn begins a turn's span, if its message is traced. The span lasts until
// the job is answered, so it covers the commit. It takes the place of the job's
// parent, which makes it the parent of the mail and timers that the turn journals.
func (a *activation) traceTurn(j *job) {
	span := a.shard.Tracer.Continue(j.trace, tracing.Consumer)
	if span == nil {
		return
	}
	span.Name("turn", a.actor.Type, j.message)
	span.Text("keelhaul.actor", a.actor.String())
	span.Text("keelhaul.from", j.from)
	span.Number("keelhaul.position", uint64(a.journal.Position()+1))
	span.Number("keelhaul.token", uint64(a.shard.session.Token()))
	j.span, j.trace = span, span.Traceparent()
}

// dropSpan ends the span of a run whose output had no room. That of the next run is its child.
func (j *job) dropSpan() {
	if j.span != nil {
		j.span.End(string(api.CodeOverloaded))
		j.span = nil
	}
}

// failureOf gives an error's code alone, since its words may quote a message.
func failureOf(err error) string {
	if e, ok := errors.AsType[*api.Error](err); ok {
		return string(e.Code)
	} else if err != nil {
		return "host_changed"
	}
	return ""
}

// traceAttempt begins the span of one try at a call, and returns what ends it.
func (sh *shard) traceAttempt(actor ident.Actor, call *pb.Timer) (end func(*attempt)) {
	span := sh.Tracer.Continue(call.Trace, tracing.Client)
	if span == nil {
		return func(*attempt) {}
	}
	span.Name("call", call.Service)
	span.Text("keelhaul.actor", actor.String())
	span.Number("keelhaul.attempt", uint64(call.Attempts)+1)
	return func(found *attempt) {
		if found.err != nil {
			span.End("failed")
		} else {
			span.End("")
		}
	}
}
