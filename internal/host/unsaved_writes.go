package host

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// unsavedWrites is an actor's turns and asides that await their commits. The activation's lock guards it.
type unsavedWrites struct {
	last  *pendingWrite // the latest, unless that has ended
	count int32
	lost  bool // one was not saved
}

func (u *unsavedWrites) begin(w *pendingWrite) {
	w.before, u.last = u.last, w
	u.count++
}

// end notes whether a write was saved. Nothing is added to w.then afterwards.
func (u *unsavedWrites) end(w *pendingWrite, err error) {
	u.count--
	*w = pendingWrite{then: w.then} // the next may point to it for a while
	u.lost = u.lost || err != nil
	if u.last == w {
		u.last = nil
	}
}

// sendOf returns the message whose turn has consumed a client's id, if that turn is among them.
func (u *unsavedWrites) sendOf(id string) *api.Send {
	for w := u.last; w != nil && w.job != nil; w = w.before {
		if w.id() == id {
			return w.job.send
		}
	}
	return nil
}

// has reports whether the turn at a position is among them.
func (u *unsavedWrites) has(position ident.Position) bool {
	for w := u.last; w != nil && w.job != nil; w = w.before {
		if w.position == position {
			return true
		}
	}
	return false
}

// lastReceipt is nil unless the latest is the turn of that id.
func (u *unsavedWrites) lastReceipt(id string) *pb.Receipt {
	if u.last == nil || u.last.id() != id {
		return nil
	}
	return u.last.receipt
}
