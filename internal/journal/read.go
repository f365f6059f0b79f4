package journal

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// read runs f once the disk is known to hold every committed turn.
//
// Readers never look at an activation: it may be ahead of what is committed. And
// the fence does not help them: a host that wakes from a pause has no idea that
// it was replaced. Only a round trip to a majority can tell.
func (s *Session) read(ctx context.Context, f func() error) error {
	if err := s.Log.Barrier(ctx); errors.Is(err, replication.ErrLeadOver) {
		return ErrEnded
	} else if err != nil {
		return err
	}
	return s.checked(f())
}

// Read returns an actor's latest committed state.
func (s *Session) Read(ctx context.Context, a ident.Actor) (ident.Position, app.State, error) {
	head := new(pb.Head)
	err := s.read(ctx, func() (err error) {
		head, err = s.head(ownerOf(a))
		return err
	})
	return ident.Position(head.Position), app.State{Version: head.StateVersion, Data: head.State}, err
}
