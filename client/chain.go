package client

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A host lets a message through once it knows the predecessor's id. If that predecessor repeats an old message, its
// id is known from the start, and says nothing of the messages before it. But a node that has a chain in one batch
// holds each message behind all that are ahead of it there, repeats or not, and behind what the first of them names.
//
// So a call may follow one that is in its own batch, or one that vouches for all ahead of it. Any other call waits
// for an answer. A busy actor thus has one chain under way, and what has come meanwhile makes the next.

// vouches reports whether a host that knows the call's id has had every call that is ahead of it.
func (k *call) vouches() bool { return k.prev == nil || k.Ordering == InOrderNew }

// extend adds to a line's chain what would otherwise wait a whole round trip, and returns how many calls that was.
// Neither the pace nor the usual size of a batch stops it. It stops when the batch has limit calls, or at the call
// whose number is before.
func (b *batch) extend(l *line, limit int, before uint64) (added int) {
	if b.shut || b.most > 0 { // a proxy has objected to larger batches
		return 0
	}
	for len(b.calls) < min(limit, api.MaxBatchSends) && b.bytes < batchBytes {
		k := l.sendable()
		if k == nil || k.prev == nil || !k.prev.boarding || k.prev.Ordering == InOrderNew {
			break
		} else if k.number >= before || k.company > 0 {
			break
		}
		b.board(k)
		added++
	}
	return added
}

// sealed returns the batch as it leaves. No call can join its chains from then on.
func (b *batch) sealed() *batch {
	for _, k := range b.calls {
		k.boarding = false
	}
	return new(*b)
}

const (
	// chainTime is how long the turns of a chain should take at most. All else in its batch waits for them.
	chainTime = 100 * time.Millisecond
	// leastReach is also all that a line has until an answer has shown how quick its actor is.
	leastReach = 2
)

// reach is the most calls that a line's chain may have.
type reach int32

func (r reach) goesBeyond(link int32) bool { return link < int32(max(r, leastReach)) }

// noteTurn takes in that a chain's call has had its turn, in a batch with that [sender.headroom].
func (r *reach) noteTurn(link int32, headroom float64) {
	fits := reach(min(float64(link)*headroom, api.MaxBatchSends))
	if headroom < 1 || fits > *r {
		*r = fits
	}
}

// headroom returns how many times as long the chains of a batch could have been. Their turns are
// what it took beyond the queue and the way, and the whole must stay well within an attempt's time.
func (s *sender) headroom(took, waited, timeout time.Duration) float64 {
	turns := max(took-waited-s.trip, 1)
	return min(float64(chainTime)/float64(turns), float64(timeout/2)/float64(max(took, 1)))
}
