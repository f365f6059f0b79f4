package journal

import (
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Once turns have been lost, a call may repeat a lost one that asked for more, and only its answer tells the program so: a debit
// for 500 gets the receipt of the 800 that were taken. An erasure destroys that knowledge, whether it drops the sequel or the state
// that the sequel wrote. If the missing 300 then arrive, the program sees them as open, and collects them under a new key.
//
// No row tells such a late message from a new one. So a call is doubtful if its actor has, since the loss, called that
// service and then been erased. The host parks it for an operator, who has the service's books.
//
// Two sorts of [kindSent] row keep those facts, each a Count with a position. A cluster that has lost no turns writes neither.
const (
	erasedMark = "\xf8" // the actor's last erasure
	calledMark = "\xf9" // and a service: the first call to it that no operator has vouched for
)

// noteErasure is for the turn that erases.
func (d *Draft) noteErasure(position uint64) {
	if d.actor.s.Hold().AfterLoss {
		d.put(kindSent, erasedMark, &pb.Count{Last: position})
	}
}

// noteCall records that a turn calls a service after a loss, and reports whether the answer to an earlier call may have been erased.
func (d *Draft) noteCall(call *pb.Timer) (doubtful bool, err error) {
	var first, erased pb.Count
	if found, err := d.actor.lookup(kindSent, calledMark+call.Service, &first); !found || err != nil {
		d.put(kindSent, calledMark+call.Service, &pb.Count{Last: call.SetAt})
		return false, err
	}
	_, err = d.actor.lookup(kindSent, erasedMark, &erased)
	return first.Last <= erased.Last, err
}

// vouchBefore is for a doubtful call that an operator has sent. That ends the doubt about the calls before it.
func (d *Draft) vouchBefore(call *pb.Timer) error {
	var first pb.Count
	_, err := d.actor.lookup(kindSent, calledMark+call.Service, &first)
	d.put(kindSent, calledMark+call.Service, &pb.Count{Last: max(first.Last, call.SetAt)})
	return err
}
