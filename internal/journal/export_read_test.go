package journal

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Read returns an actor's latest committed state.
func (s *Session) Read(ctx context.Context, a ident.Actor) (ident.Position, app.State, error) {
	if err := s.barrier(ctx); err != nil {
		return 0, app.State{}, err
	}
	return s.ReadApplied(a)
}
