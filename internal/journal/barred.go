package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A bar keeps out a sender's copies of a message up to one of its requests, and leaves the id free for later ones.
// Its row is a receipt under a name that no id can have, with the request's number. It is kept for
// good, and the filters spare a message the read that would look for it.

const barMark = "\xff"

func barName(id string, at api.Attempt) string { return string(appendBarName(nil, id, at)) }

func appendBarName(b []byte, id string, at api.Attempt) []byte {
	return append(append(append(append(b, barMark...), at.Sender...), ' '), id...)
}

// bars spares a busy actor, which has outgrown its [names], a second search for each message. Few actors have any bar.
type bars struct {
	searches uint8
	none     bool
}

// surveyBarsAfter is how many searches cost about as much as a look for any bar at all.
const surveyBarsAfter = 128

// Bar must be given an attempt that is not [Actor.Barred].
func Bar(id string, upTo api.Attempt) Aside {
	return func(d *Draft) error {
		d.put(kindReceipt, barName(id, upTo), &pb.Receipt{Request: upTo.Number})
		d.actor.bars = bars{searches: surveyBarsAfter} // no survey follows, which would miss this one until it is saved
		return nil
	}
}

// Barred reports whether this copy of a message must not be applied.
func (a *Actor) Barred(id string, at api.Attempt) (bool, error) {
	var room [128]byte
	if at.Number == 0 || a.names.lacks(kindReceipt, appendBarName(room[:0], id, at)) {
		return false, nil
	}
	if err := a.surveyBars(); err != nil || a.bars.none {
		return false, err
	}
	bar, err := a.findReceipt(barName(id, at))
	return at.Number <= bar.GetRequest(), err
}

func (a *Actor) surveyBars() error {
	if a.names.all || a.bars.searches == surveyBarsAfter {
		return nil
	}
	if a.bars.searches++; a.bars.searches < surveyBarsAfter {
		return nil
	}
	some := true
	err := a.s.checked(a.walkIDs(func(ids *idIterator) { some = ids.seek(barMark) }))
	a.bars.none = !some && err == nil
	return err
}
