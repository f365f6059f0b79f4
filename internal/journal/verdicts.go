package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A recovery or a restore may take a receiver back to when some mail was parked in doubt. An operator may have skipped or
// retried it since, and nothing that is left says so. That mail needs a new verdict: no release and no repeat lets it through.
// The count of its sender's mail has the epoch in which it was parked.

// NeedsVerdict reports whether a parked message is such mail.
func (s *Browser) NeedsVerdict(a ident.Actor, p *pb.Stuck) (bool, error) {
	if s.desc.Epoch == 0 || p.Doubt == pb.Doubt_NO_DOUBT || p.Record.From == "" {
		return false, nil
	}
	var count pb.Count
	_, err := s.get(ownerOf(a).key(kindReceived, nil, []byte(p.Record.From)), &count)
	return count.Parked && count.ParkedNumber == p.Number && count.Epoch != s.desc.Epoch, s.checked(err)
}

// DoubtOver reports whether a sender's piece is parked for a doubt, which ends if the sender has none.
func (a *Actor) DoubtOver(from string, number uint64) (bool, error) {
	var count pb.Count
	if _, err := a.lookup(kindReceived, from, &count); count.Doubt == pb.Doubt_NO_DOUBT || count.ParkedNumber != number {
		return false, err
	}
	return count.Epoch == a.s.desc.Epoch && (count.Doubt != pb.Doubt_BEHIND_GAP || a.s.Released()), nil
}

// MayRepeatErased reports whether a parked message may be the repeat of mail that an erasure has taken from the actor.
// untraced says that its sender knows of forgotten mail that cannot be traced. An erasure from before
// cluster version 12 has left no other sign.
func (a *Actor) MayRepeatErased(p *pb.Stuck, untraced bool) (bool, error) {
	if p.Record.From == "" || p.Doubt == pb.Doubt_NO_DOUBT || p.Doubt == pb.Doubt_BEHIND_GAP {
		return false, nil
	} else if untraced || p.Doubt == pb.Doubt_UNTRACED {
		return true, nil
	}
	return a.erasedSince(0)
}

// barsErasure reports whether mail is parked only because all its sender's is. Most such mail is news, and
// the actor may have to pass it on. An erasure would drop it unseen.
func barsErasure(p *pb.Stuck) bool {
	return p.Doubt == DoubtUnreleased || p.Doubt == pb.Doubt_UNTRACED
}

var errErasureWaits = &api.Error{
	Code: api.CodeUnavailable, ActorOnly: true,
	Detail: "mail to this actor is parked since a forced recovery, and an erasure would drop it; " +
		"see `keelhaul parked`, skip, retry or release that mail, and then retry with the same id",
}
