package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/limits"
	"github.com/keelhaul/keelhaul/internal/quarantine"
	"github.com/keelhaul/keelhaul/internal/sandbox"
)

// Read returns an actor's state, with every turn committed before the call. It
// does not activate the actor.
func (h *Host) Read(ctx context.Context, a ident.Actor) (api.State, error) {
	typ := h.Types[a.Type]
	if typ == nil && h.shardOf(a.Slice()) != nil {
		return api.State{}, errUnknownType(a)
	}
	type head struct {
		position ident.Position
		state    app.State
	}
	found, err := readFrom(ctx, h, a.Slice(), func(s *journal.Session) (found head, size int, err error) {
		found.position, found.state, err = s.Read(ctx, a)
		return found, len(found.state.Data), err
	})
	if err != nil {
		return api.State{}, err
	}
	shown, err := h.view(&quarantine.Call{
		Call:   sandbox.Call{Code: sandbox.Code{Role: sandbox.View, Name: typ.Name}, Input: app.Input{Actor: a, State: found.state}},
		Number: uint64(found.position),
	}, "state")
	return api.State{Position: found.position, State: shown.Output.Reply}, err
}

// view has the application turn something of an actor's into JSON for a reader.
func (h *Host) view(c *quarantine.Call, what string) (sandbox.Return, error) {
	shown, err := h.Quarantine.Await(h.quit, c, h.TurnTimeout)
	size := len(shown.Output.Reply)
	for _, item := range shown.Items {
		size += len(item)
	}
	if size > limits.Answer { // a binary form can be far smaller
		err = fmt.Errorf("it is %d bytes as JSON, over the limit of %d: move what grows into an actor.Collection", size, limits.Answer)
	}
	code := api.CodeHandlerFailed
	switch {
	case err == nil:
		return shown, nil
	case h.quit.Err() != nil:
		return sandbox.Return{}, ErrNotHost
	case sandbox.Is(err, sandbox.NewerState):
		return sandbox.Return{}, h.errOutdated(c.Input.Actor, err)
	case sandbox.Is(err, sandbox.Overran): // as it may on a starved machine
		code = api.CodeUnavailable
	}
	return sandbox.Return{}, api.Errorf(code, "the %s of %s cannot be shown: %v", what, c.Input.Actor, err)
}

var outcomes = map[pb.Outcome]api.Outcome{
	pb.Outcome_APPLIED: api.Applied, pb.Outcome_REFUSED: api.Refused, pb.Outcome_SKIPPED: api.Skipped,
}

// History returns a page of an actor's committed turns.
func (h *Host) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (api.History, error) {
	return readFrom(ctx, h, a.Slice(), func(s *journal.Session) (_ api.History, size int, _ error) {
		past, err := s.History(ctx, a, from, limit)
		turns := make([]api.Turn, len(past))
		for i, p := range past {
			turns[i], size = showTurn(p.Position, p.Record), size+p.SizeVT()
		}
		return api.History{Turns: turns, Full: journal.Full(past)}, size, err
	})
}

func showTurn(position ident.Position, r *pb.Record) api.Turn {
	t := api.Turn{
		Position: position, Token: ident.Token(r.Token), Node: r.Node, TimeMs: r.TimeMs,
		Message: r.Message, Body: r.Body, Outcome: outcomes[r.Outcome], Reason: r.Reason,
		ID: r.Id, From: r.From, Timer: r.Timer, Exchange: r.Exchange,
	}
	switch {
	case r.Service != "":
		t.From = "service/" + r.Service
	case r.Exchange != "" && r.From == "":
		t.Timer = "ask/" + r.Exchange
	}
	switch app.Ending(r.Result.GetEnding()) {
	case app.Replied:
		t.Result = &api.Resumed{Outcome: "replied", Reply: r.Result.Data}
	case app.Refused:
		t.Result = &api.Resumed{Outcome: "refused", Reason: string(r.Result.Data)}
	case app.TimedOut:
		t.Result = &api.Resumed{Outcome: "timed_out"}
	}
	return t
}

// readFrom runs a read on the session that holds a slice, and has what it finds counted
// until ctx ends. If there is no room for that, it drops it, waits, and reads again.
func readFrom[T any](ctx context.Context, h *Host, slice ident.Slice, read func(*journal.Session) (found T, size int, err error)) (T, error) {
	var nothing T
	sh := h.shardOf(slice)
	if sh == nil {
		return nothing, ErrNotHost
	}
	var work admission.Claim
	for {
		found, size, err := read(sh.session)
		if err != nil {
			work.Release()
			return nothing, readError(err)
		}
		if h.workspace.reserve(&work, nil, size) {
			h.charge(ctx, admission.Client, size)
			keep(ctx, work)
			return found, nil
		}
		// It waits for half of the time that it has, so that it can still be served, or told why not.
		patience, cancel := context.WithTimeout(ctx, halfOfTimeLeft(ctx))
		room := h.workspace.wait(patience, admission.Client, &work, nil, size)
		if cancel(); !room {
			return nothing, h.shed()
		}
	}
}

func halfOfTimeLeft(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline) / 2
	}
	return api.DefaultTimeout / 2
}

func readError(err error) error {
	if errors.Is(err, journal.ErrEnded) {
		return ErrNotHost
	}
	return api.Errorf(api.CodeUnavailable, "the actor's host could not reach a majority of its replicas in time; retry")
}
