package client

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// lineWindow is the most messages that one actor has in flight. The smallest
	// node's mailbox has room for them, and the window cannot see a queue there.
	lineWindow = api.MaxChainedAfter
	// callOverhead is roughly what a call and its line cost beyond the message.
	callOverhead = 400
)

// call is one message, from when the Client takes it until its fate is settled.
type call struct {
	Message
	retryState
	hash    uint64           // of its messageID
	number  uint64           // in the order in which the Client took them
	done    func(Ack, error) // nil once the caller has been answered
	unwatch func() bool      // stops watching the caller's context
	patient bool             // its caller blocks, and holds the message
	resume  chan struct{}    // not nil while [room.hold] holds its caller, who waits for it to be closed
	lent    *int             // the Client's, while it counts there
	doubts  *doubtStarts     // the Client's; nil if that drew the id, which the caller then cannot repeat

	line       *line // nil once settled
	prev, next *call

	inFlight      bool
	boarding      bool      // it is in the batch that is being filled
	link          int32     // how many of its line's calls were in flight, with it, when it last left
	moreAfter     []string  // all else that it names; see chain.go
	afterSent     api.Sent  // where that predecessor's attempt is, if it names more
	sent          api.Sent  // where its own is
	repeat        bool      // it was taken while an earlier call with its id was unsettled
	forgotten     bool      // its order is given up: see [Client.Forget], and doubt.go for an id that has expired
	refusedByHost bool      // its latest attempt was turned away there. No other node would do better.
	left          time.Time // when its latest attempt did
	doubtSince    time.Time // when the first attempt with its id left that may be applied, by this call or another; or zero
	own           ownAttempts
	born time.Time
	story string

	// founded is the line that it begins, if it finds none. That is then made outside the lock, and read with the call.
	founded line
}

// messageID is what makes two calls one message.
type messageID struct{ actorType, key, id string }

func (m *Message) messageID() messageID { return messageID{m.Type, m.Key, m.ID} }

func (k *call) size() int { return callOverhead + len(k.Key) + len(k.ID) + len(k.Body) }

// failure is the error for a call that is cut short by cause. A repeat cannot say "not applied"
// even if it never left: the earlier call may have applied the message, or may go on to.
func (k *call) failure(cause error) error {
	if k.lastErr != nil && k.lastErr != cause {
		cause = fmt.Errorf("%w (before that: %v)", cause, k.lastErr)
	}
	if k.inDoubt() || k.repeat {
		if k.doubts != nil {
			k.doubts.note(k.messageID(), earlier(k.doubtSince, k.left), false)
		}
		return fmt.Errorf("%w: %w", ErrUnknown, cause)
	}
	return cause
}

func (k *call) inDoubt() bool { return k.inFlight || k.uncertain || k.kept }

// fail answers a call whose message the cluster has not judged. If its caller hears [ErrUnknown], the message keeps its place.
func (k *call) fail(cause error, out *results) {
	switch {
	case k.done == nil:
		return
	case k.repeat:
		keep(k.ID, k)
	case k.inDoubt():
		k.kept = true
	}
	k.answer(Ack{}, k.failure(cause), out)
}

// answer adds a result for the caller, unless that has had one.
func (k *call) answer(ack Ack, err error, out *results) {
	if k.done != nil {
		*out = append(*out, result{k.done, ack, err})
		k.done = nil
	}
	k.release() // before done is called, which may wait for its own Go to return
}

// release notes that the caller blocks no longer. It undoes [room.hold] and [room.noteStuck].
func (k *call) release() {
	k.patient = false
	if k.resume != nil {
		close(k.resume)
		k.resume = nil
	}
	if k.lent != nil {
		*k.lent, k.lent = *k.lent-k.size(), nil
	}
}

// line is one actor's unsettled calls, in order. A message that needs no order
// has a line to itself.
//
// Order rests on two rules. A call leaves the line only when it has taken its
// turn, or no attempt at it ever can (doubt.go). And each attempt names the call
// that is ahead of it at that moment, which is all that relinking takes: an attempt
// that named a call since rejected times out at the host, and the next names another.
type line struct {
	actor      ident.Actor
	slice      ident.Slice
	hash       uint64 // and namesake: see [actorLines]
	namesake   *line
	place      int  // in backlog.lines
	ordered    bool // it is its actor's, and not one message's
	head, tail *call
	cursor     *call // every call ahead of this one is in flight
	inFlight   int
	count      int // of all its calls
	bytes      int

	shard       *shard       // for which it was last queued
	oldestFirst *oldestFirst // the heap that has it, or nil
	share       *share       // that its bytes count for; nil until it is queued
	counted     *shard       // among whose actors it counts, while something is in flight

	queued    bool // it waits for its shard's turn
	retrying  bool // it is among a sender's retries, and keeps any place that it has in turn
	gapNoted  bool // it is among a sender's gaps
	resting   bool // it waits for a back-off to end
	restUntil time.Time
	failures  int  // since it last settled a call
	stalled   bool // its bytes count in room.stalled
	blocked   bool // its head is in doubt and rejected, and no caller waits

	reach       reach
	unpaid      int  // how many calls its latest chain should still get; see [line.noteChained]
	overlaps    bool // the cluster lets it have several chains under way, and answers early
	stopAndWait stopAndWait
	eased       chan struct{} // if not nil, closed when it stops being stalled, is blocked or has emptied
}

// sendable returns the next call that may be sent now, or nil.
func (l *line) sendable() *call {
	for l.cursor != nil && l.cursor.inFlight {
		l.cursor = l.cursor.next
	}
	k := l.cursor
	switch {
	case k == nil || l.resting || l.blocked:
		return nil
	case k == l.head:
		return k
	case l.failures > 0 && !l.mayRejoin(k): // what follows a failing head would only sit at the host
		return nil
	case l.stopAndWait.alone || k.lent != nil:
		return nil
	case l.inFlight >= lineWindow || !l.mayFollow(k):
		return nil
	}
	return k
}

// mayRejoin reports whether a call goes again in its predecessor's batch. A chain that a busy host has turned away
// once is as likely to get through as its head alone.
func (l *line) mayRejoin(k *call) bool {
	return l.failures == 1 && k.prev.boarding && turnsAway(k.lastErr) && turnsAway(l.head.lastErr)
}

// launch marks a sendable call as in flight.
func (l *line) launch(k *call, now time.Time) {
	k.inFlight, k.left = true, now
	k.shareDoubt()
	k.nameAhead()
	l.noteChained(k)
	l.inFlight++
	k.link = int32(l.inFlight)
	if l.inFlight == 1 {
		l.counted = l.shard
		l.counted.actors++
	}
}

// landed undoes launch.
func (l *line) landed(k *call) {
	k.inFlight, k.moreAfter = false, nil
	if l.inFlight--; l.inFlight == 0 {
		l.counted.actors--
	}
}

func (l *line) push(k *call) {
	k.line, k.prev, k.born = l, l.tail, time.Now()
	l.count++
	if l.tail == nil {
		l.head = k
	} else {
		l.tail.next = k
	}
	l.tail = k
	if l.cursor == nil {
		l.cursor = k
	}
}

func (l *line) remove(k *call) {
	if l.cursor == k {
		l.cursor = k.next
	}
	if k.prev == nil {
		l.head = k.next
	} else {
		k.prev.next = k.next
	}
	if k.next == nil {
		l.tail = k.prev
	} else {
		k.next.prev = k.prev
	}
	k.line, k.prev, k.next = nil, nil, nil
	l.count--
}

// keep has a message stay in line for a caller that leaves with [ErrUnknown]. That caller may send the next message,
// and repeat this one later. One call of the message is enough, or a loop of repeats would fill the Client.
func keep(id string, from *call) {
	var first *call
	for k, n := from, 0; k != nil && n < lineWindow; k, n = k.prev, n+1 {
		if k.ID == id && !k.forgotten {
			first = k
		}
	}
	if first != nil {
		first.kept = true
	}
}

// abandon answers a caller whose context has ended. The message leaves the line only if that answer is "not applied".
func (d *dispatcher) abandon(k *call, cause error) {
	var out results
	d.lock()
	if l := k.line; l != nil {
		if k.fail(cause, &out); k.droppable() {
			d.backlog.settle(k, Ack{}, nil, &out)
			d.wake(l)
		}
	}
	d.unlockAndDeliver(out)
}

// droppable reports whether nobody, neither a caller nor a successor, needs to
// know how the call ends.
func (k *call) droppable() bool {
	return k.done == nil && !k.inFlight && (!k.inDoubt() || k.Ordering == AnyOrder || k.forgotten)
}
