package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// LastErasure returns the position of the latest committed turn that erased an actor, or 0.
// It is for a reader who has just passed the log's barrier.
func LastErasure(s *Session, a ident.Actor) (ident.Position, error) {
	var erased pb.Count
	_, err := s.get(ownerOf(a).key(kindSent, nil, []byte(erasedMark)), &erased)
	return ident.Position(erased.Position), s.checked(err)
}
