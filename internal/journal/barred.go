package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A bar keeps out a sender's copies of a message up to one of its requests, and leaves the id free for later ones.
// Its row is a receipt under a name that no id can have, with the request's number. So it is kept as long as ids
// are, and the filters spare a message the read that would look for it.

func barName(id string, at api.Attempt) string { return "\xff" + at.Sender + " " + id }

// Bar must be given an attempt that is not [Actor.Barred].
func Bar(id string, upTo api.Attempt) Aside {
	return func(d *Draft) error {
		name := barName(id, upTo)
		d.put(kindReceipt, name, &pb.Receipt{Request: upTo.Number})
		d.actor.s.ids.add(d.actor.address, name)
		return nil
	}
}

// Barred reports whether this copy of a message must not be applied.
func (a *Actor) Barred(id string, at api.Attempt) (bool, error) {
	if at.Number == 0 {
		return false, nil
	}
	bar, err := a.exactReceipt(barName(id, at))
	return at.Number <= bar.GetRequest(), err
}
