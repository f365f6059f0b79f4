package goworker

import (
	"bufio"
	"encoding/gob"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// Node and worker are the same executable, so what they exchange is no format that must stay compatible, and gob will
// do. The worker begins with an empty response, to say that it is ready. From then on each message bears the number of
// a call.

// request goes to the worker. It begins a call, answers that call's scan, or cancels a provider's context.
type request struct {
	Number uint64
	Begin  *begin
	Page   *page
	Cancel bool
}

// begin is an [invoke.Call] without the parts that cannot travel: the worker makes its own
// randomness, and asks for rows as it needs them.
type begin struct {
	Code     invoke.Code
	Key      string
	Items    []app.Row
	BodyOnly bool
	Schema   uint32
	Index    uint64

	Actor     ident.Actor
	Position  ident.Position
	Now       time.Time
	Body      []byte
	Stored    bool
	State     app.State
	Result    app.Result
	Beat      app.Beat
	AfterLoss bool

	// Deadline, unless zero, is that of a provider's context.
	Deadline time.Time
	// Timeout is the call's time limit, which the node keeps.
	Timeout time.Duration
}

func beginOf(c *invoke.Call) *begin {
	in := &c.Input
	return &begin{
		Code: c.Code, Key: c.Key, Items: c.Items, BodyOnly: c.BodyOnly, Schema: c.Schema, Index: c.Index,
		Actor: in.Actor, Position: in.Position, Now: in.Now, Body: in.Body, Stored: in.Stored, State: in.State,
		Result: in.Result, Beat: in.Beat, AfterLoss: in.AfterLoss,
	}
}

func (b *begin) call() *invoke.Call {
	return &invoke.Call{
		Code: b.Code, Key: b.Key, Items: b.Items, BodyOnly: b.BodyOnly, Schema: b.Schema, Index: b.Index,
		Input: app.Input{
			Actor: b.Actor, Position: b.Position, Now: b.Now, Body: b.Body, Stored: b.Stored, State: b.State,
			Result: b.Result, Beat: b.Beat, AfterLoss: b.AfterLoss,
		},
	}
}

// response comes from the worker. It asks for rows, or else ends a call.
type response struct {
	Number  uint64
	Scan    *scan
	Return  invoke.Return
	Refusal *app.Refusal
	Failure *invoke.Failure
	Lacks   bool // the worker's set-up has left out that code
	// DeepStack, in the answer to a call that does nothing, says that another has recursed very far.
	DeepStack bool
}

// outcome is what [invoke.Program.Run] has returned in the worker.
func (r *response) outcome() (invoke.Return, error) {
	for i := range r.Return.Output.Index.Entries {
		if entry := &r.Return.Output.Index.Entries[i]; entry.Value == nil { // gob's form of an empty text
			entry.Value = app.IndexValue{}
		}
	}
	switch {
	case r.Failure != nil:
		return invoke.Return{}, r.Failure
	case r.Refusal != nil:
		return r.Return, r.Refusal
	}
	return r.Return, nil
}

// scan asks for a page of the actor's rows, from one name up to another.
type scan struct {
	From, To string
	Rows     int           // the page ends once it has so many
	Bytes    int           // or once they take so much room
	Waited   time.Duration // by the call, for the answer to its last scan
	Renew    bool          // the call's time starts again, as [app.Input] has it

	// InLine, unless zero, is how long the call has waited for a processor since it last said so. It wants no rows.
	InLine time.Duration
	Redate bool // with InLine: it is about to begin, and wants the time
}

type page struct {
	Rows []app.Row
	Full bool   // there may be more after these
	Err  string // why the row after these could not be read

	Now  time.Time // for [scan.Redate]
	Beat app.Beat
}

// pipeBytes is what a pipe holds.
const pipeBytes = 64 << 10

// transmit writes messages until done is closed or a write fails. Those that are
// waiting share one write.
func transmit[M any](w io.Writer, messages <-chan M, done <-chan struct{}) {
	buffer := bufio.NewWriterSize(w, pipeBytes)
	encoder := gob.NewEncoder(buffer)
	for {
		var m M
		select {
		case m = <-messages:
		default:
			if buffer.Flush() != nil {
				return
			}
			select {
			case m = <-messages:
			case <-done:
				return
			}
		}
		if encoder.Encode(m) != nil {
			return
		}
	}
}
