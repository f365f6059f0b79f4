package journal

import (
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Once turns have been lost, a program needs its state to avoid doing again what a lost call did. An erasure that is replayed
// too soon destroys two things:
//
//   - Answers. A debit for 500 gets the receipt of the 800 that were taken. If that is erased, the missing 300 look open when they arrive.
//   - Whatever names were made from. A count that begins again may come to a name which the service has never seen.
//
// No row tells a late message from a new one. So a call is doubtful if its actor has been erased since the loss.
// The host parks it for an operator, who has the service's books.
//
// Two sorts of [kindSent] row keep those facts, each a Count whose Last is a position.
const (
	erasedMark  = "\xf8" // the actor's last erasure after a loss, and in Position its last of all
	vouchedMark = "\xf9" // and a service: the last doubtful call to it that an operator has sent
)

// noteErasure is for the turn that erases.
func (d *Draft) noteErasure(position uint64) {
	erased := pb.Count{Position: position}
	if d.actor.s.Hold().AfterLoss {
		erased.Last = position
	}
	d.put(kindSent, erasedMark, &erased)
}

// erasedSince reports whether the turn at a position, or a later one, has erased the actor.
func (a *Actor) erasedSince(position uint64) (bool, error) {
	var erased pb.Count
	_, err := a.lookup(kindSent, erasedMark, &erased)
	return erased.Position != 0 && erased.Position >= position, err
}

// doubtsCallsTo reports whether an earlier turn has erased the actor after a loss, with no operator's word since.
func (a *Actor) doubtsCallsTo(service string) (bool, error) {
	if !a.s.Hold().AfterLoss {
		return false, nil
	}
	var erased, vouched pb.Count
	if _, err := a.lookup(kindSent, erasedMark, &erased); erased.Last == 0 || err != nil {
		return false, err
	}
	_, err := a.lookup(kindSent, vouchedMark+service, &vouched)
	return vouched.Last <= erased.Last, err
}

// vouchBefore is for a doubtful call that an operator has sent. That ends the doubt about the erasures before it.
func (d *Draft) vouchBefore(call *pb.Timer) error {
	var vouched pb.Count
	_, err := d.actor.lookup(kindSent, vouchedMark+call.Service, &vouched)
	d.put(kindSent, vouchedMark+call.Service, &pb.Count{Last: max(vouched.Last, call.SetAt)})
	return err
}
