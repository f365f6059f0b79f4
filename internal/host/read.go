package host

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/limits"
)

// Read returns an actor's state, with every turn committed before the call. It
// does not activate the actor.
func (h *Host) Read(ctx context.Context, a ident.Actor) (api.State, error) {
	sh, typ := h.shardOf(a.Slice()), h.Types[a.Type]
	switch {
	case sh == nil:
		return api.State{}, ErrNotHost
	case typ == nil:
		return api.State{}, errUnknownType(a)
	}
	position, state, err := sh.session.Read(ctx, a)
	if err != nil {
		return api.State{}, readError(err)
	}
	shown, err := view(typ, state)
	if errors.Is(err, app.ErrNewer) {
		return api.State{}, h.errOutdated(a, err)
	} else if err != nil {
		return api.State{}, api.Errorf(api.CodeHandlerFailed, "the state of %s cannot be shown: %v", a, err)
	}
	return api.State{Position: position, State: shown}, nil
}

func view(typ *app.Type, state app.State) (shown []byte, err error) {
	defer guard(&err)
	if shown, err = typ.View(state); len(shown) > limits.Answer { // a binary form can be far smaller
		return nil, fmt.Errorf("it is %d bytes as JSON, over the limit of %d: move what grows into an actor.Collection", len(shown), limits.Answer)
	}
	return shown, err
}

var outcomes = map[pb.Outcome]api.Outcome{
	pb.Outcome_APPLIED: api.Applied, pb.Outcome_REFUSED: api.Refused, pb.Outcome_SKIPPED: api.Skipped,
}

// History returns a page of an actor's committed turns.
func (h *Host) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (api.History, error) {
	return readFrom(h, a.Slice(), func(s *journal.Session) (api.History, error) {
		past, err := s.History(ctx, a, from, limit)
		turns := make([]api.Turn, len(past))
		for i, p := range past {
			turns[i] = showTurn(p.Position, p.Record)
		}
		return api.History{Turns: turns}, err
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

// readFrom runs a read on the session that holds a slice.
func readFrom[T any](h *Host, slice ident.Slice, read func(*journal.Session) (T, error)) (T, error) {
	var nothing T
	sh := h.shardOf(slice)
	if sh == nil {
		return nothing, ErrNotHost
	}
	found, err := read(sh.session)
	if err != nil {
		return nothing, readError(err)
	}
	return found, nil
}

func readError(err error) error {
	if errors.Is(err, journal.ErrEnded) {
		return ErrNotHost
	}
	return api.Errorf(api.CodeUnavailable, "the actor's host could not reach a majority of its replicas in time; retry")
}
