// Package tracing records OpenTelemetry spans, and exports them by OTLP over HTTP.
//
// A trace's context is never held in a [context.Context] here. It is a W3C
// traceparent, a string that travels in requests and is journaled with mail and
// timers, so a trace carries on across nodes, failovers and days.
//
// A nil [*Tracer] and a nil [*Span] do nothing, and so does a parent that is not
// sampled. That is how tracing costs nothing until it is used.
package tracing

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Kind is a span's place in a conversation. The values are OTLP's.
type Kind int

// The kinds in use.
const (
	Server   Kind = 2
	Client   Kind = 3
	Consumer Kind = 5
)

// Span is one piece of work. It is for one goroutine at a time.
type Span struct {
	tracer *Tracer
	wire   wireSpan
}

// sampled matches a traceparent whose last bit asks for it to be recorded.
var sampled = regexp.MustCompile(`^00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f][13579bdf]$`)

// Begin is [Tracer.Continue] for work that enters the cluster. If that has no
// parent, it may be chosen to begin a trace.
func (t *Tracer) Begin(parent string, kind Kind) *Span {
	if t != nil && parent == "" && t.Env.Rand.Float64() < t.Sample {
		return t.span(t.newID()+t.newID(), "", kind)
	}
	return t.Continue(parent, kind)
}

// Continue starts a child of a traceparent, or returns nil if it is not to be recorded.
func (t *Tracer) Continue(parent string, kind Kind) *Span {
	if t == nil || parent == "" || !sampled.MatchString(parent) {
		return nil
	}
	trace, span := parent[3:35], parent[36:52]
	if strings.Trim(trace, "0") == "" || strings.Trim(span, "0") == "" { // not valid ids
		return nil
	}
	return t.span(strings.Clone(trace), strings.Clone(span), kind) // parent may be part of a request's buffer
}

func (t *Tracer) span(trace, parent string, kind Kind) *Span {
	return &Span{t, wireSpan{Trace: trace, ID: t.newID(), Parent: parent, Kind: kind, Start: t.Env.Now().UnixNano()}}
}

func (t *Tracer) newID() string { return fmt.Sprintf("%016x", t.Env.Rand.Uint64()|1) }

// Traceparent is what the span's children are given. The span must not be nil.
func (s *Span) Traceparent() string { return "00-" + s.wire.Trace + "-" + s.wire.ID + "-01" }

// Name names a span that is not nil, by words of which there are few: no keys or ids.
func (s *Span) Name(words ...string) { s.wire.Name = strings.Clone(strings.Join(words, " ")) }

// Text adds an attribute, unless it is empty. It must be no message body or state.
func (s *Span) Text(key, value string) {
	if s != nil && value != "" {
		s.wire.Attributes = append(s.wire.Attributes, attribute{key, anyValue{Text: strings.Clone(value)}})
	}
}

// Number adds an attribute, unless it is zero.
func (s *Span) Number(key string, value uint64) {
	if s != nil && value != 0 {
		s.wire.Attributes = append(s.wire.Attributes, attribute{key, anyValue{Int: strconv.FormatUint(value, 10)}})
	}
}

// End queues the span for export, as failed unless failure is empty. It never blocks.
func (s *Span) End(failure string) {
	if s == nil {
		return
	}
	s.wire.End = max(s.tracer.Env.Now().UnixNano(), s.wire.Start) // the clock may have stepped
	if failure != "" {
		s.wire.Status = status{statusError, failure}
	}
	select {
	case s.tracer.queue <- &s.wire:
	default:
		s.tracer.dropped.Add(1)
	}
}
