package host

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// index is a [journal.Indexer]. It runs the program's functions, which may crash or hang as any of its code may.
func (h *Host) index(ctx context.Context, a ident.Actor, position ident.Position, state app.State, only uint64) ([]app.IndexEntry, error) {
	if typ := h.Types[a.Type]; typ == nil || len(typ.Indexes) == 0 || state.Version == 0 {
		return nil, nil
	}
	code := invoke.Code{Role: invoke.Indexer, Name: a.Type}
	call := &invoke.Call{Code: code, Input: app.Input{Actor: a, State: state}, Index: only}
	r, err := h.Guard.Await(ctx, call, h.TurnTimeout)
	if ctx.Err() != nil {
		return nil, journal.ErrEnded
	}
	return r.Output.Index.Entries, err
}
