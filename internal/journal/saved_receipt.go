package journal

import pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"

// HasSaved reports whether the disk has the receipt that [Actor.Receipt] gave for an id, and so that its turn is committed.
func (a *Actor) HasSaved(id string, r *pb.Receipt) (bool, error) {
	saved, err := a.s.savedReceipt(a.key(kindReceipt, nil, []byte(id)))
	return saved != nil && saved.Position == r.Position, a.s.checked(err)
}
