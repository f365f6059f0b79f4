// Package window is the sender's side of flow control, for a gateway towards a host and for
// a client towards a node.
//
// Each answer says how long its request waited in the receiver's admission queue. A window
// limits the requests under way so as to keep that near a target, as delay-based congestion
// control does in TCP (Vegas, Swift). The signal is the receiver's own word, so distance, a
// failover or a slow handler cannot be mistaken for overload.
package window

import "time"

const (
	// Target is the wait that senders aim for: enough that a busy receiver is never idle,
	// and well below the wait at which it refuses.
	Target = 100 * time.Millisecond
	// memory is how long a window stays below its first size without word of a long wait.
	memory = time.Second
)

// Window counts requests under way. It has no clock and no lock.
type Window struct {
	first    int
	size     int
	inFlight int
	busy     time.Time // when the receiver last said that it was
}

// New returns a window of that size. A sender that can wait starts small, which makes
// a heal a slow start. One that must refuse what does not fit starts wide.
func New(first int) Window { return Window{first: first, size: first} }

// Room is how many more requests may be sent. It may be negative.
func (w *Window) Room(now time.Time) int {
	if w.size < w.first && now.Sub(w.busy) >= memory {
		w.size = w.first
	}
	return w.size - w.inFlight
}

// Size is how many requests may be under way.
func (w *Window) Size() int { return w.size }

// Send counts n requests, and returns how many are now under way.
func (w *Window) Send(n int) (inFlight int) {
	w.inFlight += n
	return w.inFlight
}

// Answered ends n requests, which had made inFlight under way, and waited that long.
//
// The new size is reckoned from what was under way then, and not from the present size. So
// the many answers of one round trip all say the same, and do not compound.
func (w *Window) Answered(n, inFlight int, waited time.Duration, now time.Time) {
	w.inFlight -= n
	fits := max(int(time.Duration(inFlight)*Target/min(max(waited, Target/2), 2*Target)), 1)
	if waited > Target {
		w.size = min(w.size, fits)
	} else {
		w.size = max(w.size, fits)
	}
	if waited > Target/2 {
		w.busy = now
	}
}

// Late is [Window.Answered] for a wait beyond the target, on a round trip of which trip was no wait.
// It is for a sender with a backlog, which would rather keep the receiver busy.
//
// A receiver that loses its processors for a moment reports a long wait whatever its load. So these requests speak
// only for their share of those under way, and only for the part of their time that they spent waiting.
func (w *Window) Late(n, inFlight int, waited, trip time.Duration, now time.Time) {
	w.inFlight, w.busy = w.inFlight-n, now
	fits := max(int(time.Duration(inFlight)*(trip+Target)/(trip+waited)), inFlight/2, 1)
	if excess := w.size - fits; excess > 0 {
		w.size -= max(excess*n/inFlight, 1)
	}
}

// Lost ends n requests that got no answer.
func (w *Window) Lost(n int) { w.inFlight -= n }

// Restart begins a slow start from that size, for a receiver that has failed or been away.
func (w *Window) Restart(size int) { w.first, w.size = size, min(w.size, size) }
