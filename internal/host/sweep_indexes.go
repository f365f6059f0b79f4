package host

import (
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host/quarantine"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// index is a [journal.Indexer]. It runs the program's functions, which may crash or hang as any of its code may.
func (s *sweeper) index(a ident.Actor, position ident.Position, state app.State) ([]app.IndexEntry, error) {
	if typ := s.Types[a.Type]; typ == nil || len(typ.Indexes) == 0 || state.Version == 0 {
		return nil, nil
	}
	ctx, code := s.session.Context(), sandbox.Code{Role: sandbox.Indexer, Name: a.Type}
	call := &quarantine.Call{Call: sandbox.Call{Code: code, Input: app.Input{Actor: a, State: state}}, Number: uint64(position)}
	r, err := s.Quarantine.Await(ctx, call, s.TurnTimeout)
	if ctx.Err() != nil {
		return nil, journal.ErrEnded
	}
	return r.Output.Index.Entries, err
}
