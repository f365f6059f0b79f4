package client

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A host lets a message through once it knows the predecessor's id. If that predecessor repeats an old message, its
// id is known from the start, and says nothing of the messages before it. But a node that has a chain in one batch
// holds each message behind all that are ahead of it there, repeats or not, and behind what the first of them names.
//
// So a call names only its predecessor if that is in its own batch. A call that begins a chain names every call
// that is ahead of it. A busy actor thus has two or three chains under way, and its host never waits for the next.

const (
	// fewAhead may be named for the sake of a single call.
	fewAhead = 16
	// nameBytes is what a name counts for in a batch. That keeps those of a full one within [api.MaxFrameAfter].
	nameBytes = 48
)

// mayFollow reports whether a call may go while all that are ahead of it are in flight.
func (l *line) mayFollow(k *call) bool {
	room := l.mostInFlight() - l.inFlight
	switch {
	case room <= 0 || k.prev.ID == k.ID || k.repeat && k.repeatsBeyondItsChain():
		return false
	case k.prev.boarding:
		return true
	case l.head.attempts > 0 && k.attempts == 0:
		// The line has a gap. What went behind it would wait at the host, perhaps in vain, and leave the next gap.
		return false
	case k.prev == l.head:
		return true
	}
	// To name all that are ahead must cost little beside the chain that it begins.
	return l.overlaps && (l.inFlight <= fewAhead || 2*min(room, l.count-l.inFlight) >= l.inFlight)
}

// repeatsBeyondItsChain reports whether a call has its id that is ahead of the chain which it would join or begin.
// The first call of that chain would then name that id, and this one could take the other's turn.
func (k *call) repeatsBeyondItsChain() bool {
	inChain := true
	for ahead := k.prev; ahead != nil; ahead = ahead.prev {
		inChain = inChain && ahead.boarding
		if ahead.hash == k.hash && !inChain {
			return true
		}
	}
	return false
}

// nameAhead settles what a call's attempt comes after.
func (k *call) nameAhead() {
	k.after, k.moreAfter = "", nil
	if k.prev == nil {
		return
	}
	k.after, k.afterSent = k.prev.ID, k.prev.sent
	if k.prev.boarding {
		return
	}
	for ahead := k.prev.prev; ahead != nil; ahead = ahead.prev {
		k.moreAfter = append(k.moreAfter, ahead.ID)
	}
}

// noteChained keeps count of how many more calls a chain should get. It must be worth the names that it
// begins with. And where unsettled ids are being repeated, the next chain would soon stop at one of those.
func (l *line) noteChained(k *call) {
	switch {
	case k.repeat:
		l.unpaid = lineWindow
	case k.prev == nil || !k.prev.boarding:
		l.unpaid = len(k.moreAfter) / 2
	default:
		l.unpaid = max(l.unpaid-1, 0)
	}
}

// extend adds those calls to a line's chain or, where chains cannot overlap, all that
// would otherwise wait a whole round trip. It returns how many calls that was.
// Neither the pace nor the usual size of a batch stops it. It stops when the batch has limit calls, or at the call
// whose number is before.
func (b *batch) extend(l *line, limit int, before uint64) (added int) {
	if b.shut || b.most > 0 { // a proxy has objected to larger batches
		return 0
	}
	for len(b.calls) < min(limit, api.MaxBatchSends) && b.bytes < batchBytes {
		k := l.sendable()
		if k == nil || k.prev == nil || !k.prev.boarding || l.overlaps && l.unpaid == 0 {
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
	// chainTime is how long the turns of a line's calls in flight should take at most, so that none outlasts its attempt.
	chainTime = 600 * time.Millisecond
	// sharedChainTime is for a cluster that answers a batch only as a whole. All else in it waits for those turns.
	sharedChainTime = 100 * time.Millisecond

	leastReach = 2
	// firstReach is what a line has until an answer has shown how quick its actor is, unless others would wait for it.
	firstReach = 256
)

// reach is the most calls that a line may have in flight.
type reach int32

func (l *line) mostInFlight() int {
	if l.reach == 0 && l.overlaps {
		return firstReach
	}
	return int(max(l.reach, leastReach))
}

// noteReach takes in the end of a call's attempt, in a batch with that [sender.headroom], when all ahead of it have
// had their turns. A late answer alone does not shorten the reach: it is mostly the host that is slow, and a busy
// actor then needs more calls in flight and not fewer. It does if the attempt has run out, or others wait for it.
func (l *line) noteReach(k *call, headroom float64, failed bool) {
	fits := int(min(max(float64(k.link)*headroom, 1), lineWindow))
	tooLong := headroom < 1 && (failed || !l.overlaps)
	if tooLong || !failed && fits > l.mostInFlight() {
		l.reach = reach(fits)
	}
}

// headroom returns how many times as long the chains of a batch could have been.
// Their turns are what it took beyond the queue and the way.
func (s *sender) headroom(took, waited time.Duration, q *requester) float64 {
	turns := float64(max(took-waited-s.trip, 1))
	if q.chains() {
		return float64(chainTime) / turns
	}
	return min(float64(sharedChainTime)/turns, float64(q.attemptTimeout/2)/float64(max(took, 1)))
}

// failsWithoutChain reports whether a message has run out of time with none ahead of it, for no fault of its actor's.
// Then it is the host that is slow, and shorter chains would only leave its busy actors behind.
func (b *batch) failsWithoutChain(outcomes []outcome) bool {
	for i, k := range b.calls {
		if signOf(outcomes[i].err) == failure && k.after == "" && k.line.inFlight == 1 {
			return true
		}
	}
	return false
}
