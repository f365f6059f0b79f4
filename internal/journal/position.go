package journal

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// ReadPosition returns that of an actor's latest committed turn.
func (s *Reader) ReadPosition(ctx context.Context, a ident.Actor) (ident.Position, error) {
	if err := s.barrier(ctx); err != nil {
		return 0, err
	}
	return s.Reached(a)
}

// Reached is a position that an actor's committed history has reached. Unlike a
// read it asks no other replica, so there may be later turns that it has missed.
//
// The position shares its row with the state, and all of an actor's watchers ask at once, with no room
// reserved for a state. So those who wait for the disk together share one read. Nobody joins a read that
// has begun, since that may have missed a turn which the caller has seen.
func (s *Reader) Reached(a ident.Actor) (ident.Position, error) {
	key := ownerOf(a).key(kindHead, nil, nil)
	position, err, _ := s.positions.Do(string(key), func() (any, error) {
		var head headPosition
		err := s.bounded(func() error {
			s.positions.Forget(string(key))
			_, err := get(s.DB, key, &head)
			return err
		})
		return ident.Position(head.Position), err
	})
	return position.(ident.Position), s.checked(err)
}

// headPosition is a head of which only the position is decoded, so its state is not copied.
type headPosition struct{ pb.Head }

func (h *headPosition) UnmarshalVT(row []byte) error {
	var borrowed pb.Head
	err := borrowed.UnmarshalVTUnsafe(row)
	h.Position = borrowed.Position
	return err
}
