package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// LastErasure returns the position of the latest committed turn that erased an actor, or 0.
// It counts only if the reader then passes the log's barrier, which shows that this host was still the leader.
func LastErasure(s *Session, a ident.Actor) (ident.Position, error) {
	var erased pb.Count
	_, err := s.get(ownerOf(a).key(kindSent, nil, []byte(erasedMark)), &erased)
	return ident.Position(erased.Position), s.checked(err)
}
