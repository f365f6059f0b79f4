package client

import (
	"container/list"
	"context"
	"sync"
)

// room bounds the memory of unanswered messages, and has callers wait for it. See [Config.MaxPendingBytes].
type room struct {
	lock    *sync.Mutex // the Client's, which guards it
	limit   int
	pending int           // bytes in all lines
	stalled int           // of which, in stalled lines
	lent    int           // of which, in calls that their callers hold anyway; see [room.noteStuck]
	held    list.List     // the calls whose callers wait in [room.hold], oldest first
	changed chan struct{} // if not nil, closed when one of those counts changes
	eased   chan struct{} // if not nil, closed when those who wait with a stalled message should look again
	freed   chan struct{} // likewise, for those who wait with another
	least   int           // that each [share] may hold, whatever the others do
}

// share is the room that one host's lines hold. A host that takes less than it is offered fills all the common room
// in the end, though it never fails. So each has a little of its own, and callers wait only for their own actors' host.
type share struct {
	bytes int
	freed chan struct{} // if not nil, closed when it has room of its own again
}

// divide gives each of so many hosts its own room. Together that is half as much as the common room.
func (r *room) divide(hosts int) { r.least = r.limit / (2 * max(hosts, 1)) }

// charge has a line count for that share from now on.
func (r *room) charge(l *line, to *share) {
	if l.share != to {
		r.spend(l.share, -l.bytes)
		r.spend(to, l.bytes)
		l.share = to
	}
}

func (r *room) spend(s *share, bytes int) {
	if s == nil {
		return
	}
	s.bytes += bytes
	if s.bytes < r.least {
		tell(&s.freed)
	}
}

// hasOwn reports whether a host has room of its own for a message that would not be stalled.
func (r *room) hasOwn(s *share) bool { return s.bytes < r.least && r.pending-r.lent < 2*r.limit }

// plenty reports whether there is room for any message.
func (r *room) plenty() bool { return r.pending < r.limit }

// has reports whether there is room for a message that would be stalled, or for one that would not.
func (r *room) has(stalled bool) bool {
	used := r.pending - r.stalled
	if stalled {
		used = r.stalled
	}
	return used < r.limit && r.pending-r.lent < 3*r.limit
}

// account notes that a line has grown or shrunk.
func (r *room) account(l *line, bytes int) {
	l.bytes += bytes
	r.spend(l.share, bytes)
	r.pending += bytes
	if l.stalled {
		r.stalled += bytes
	}
}

// noteStuck keeps a stuck actor's message from taking others' room while its caller blocks. That caller would hold it just the
// same if it were kept out, so to refuse others saves no memory. Once the caller leaves it counts again, and can be dropped (doubt.go).
//
// The head of a line speaks for those behind it. They are then sent one at a time (see [line.sendable]),
// or any number could come into doubt, and have to be kept when their callers have left.
func (r *room) noteStuck(k *call) {
	for all := k.line != nil && k == k.line.head; k != nil; k = k.next {
		if k.patient && k.lent == nil {
			k.lent = &r.lent
			r.lent += k.size()
		}
		if !all {
			return
		}
	}
}

// setStalled moves a line between the two budgets.
func (r *room) setStalled(l *line, stalled bool) {
	if l.stalled == stalled {
		return
	}
	if l.stalled = stalled; stalled {
		r.stalled += l.bytes
		tell(&r.freed) // some may now wait with a stalled message
	} else {
		r.stalled -= l.bytes
		tell(&l.eased)
	}
	r.signal()
}

// await releases r.lock until r.changed is next closed.
func (r *room) await(ctx context.Context) error { return r.sleep(ctx, listen(&r.changed), nil) }

// awaitFree is await for a message that would not be stalled.
func (r *room) awaitFree(ctx context.Context, s *share) error {
	return r.sleep(ctx, listen(&r.freed), listen(&s.freed))
}

// awaitStalled is await for a message that would be stalled, in a line that may be nil.
// Thousands may wait so for hours, and must not be woken by every other actor's answer.
func (r *room) awaitStalled(ctx context.Context, l *line) error {
	if l == nil {
		return r.sleep(ctx, listen(&r.eased), nil)
	}
	return r.sleep(ctx, listen(&r.eased), listen(&l.eased))
}

func (r *room) sleep(ctx context.Context, one, other <-chan struct{}) error {
	r.lock.Unlock()
	defer r.lock.Lock()
	select {
	case <-one:
	case <-other:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

func (r *room) signal() {
	r.releaseHeld()
	tell(&r.changed)
	if r.plenty() || r.has(true) {
		tell(&r.eased)
	}
	if r.has(false) {
		tell(&r.freed)
	}
}

// listen returns a channel that the next tell closes.
func listen(news *chan struct{}) <-chan struct{} {
	if *news == nil {
		*news = make(chan struct{})
	}
	return *news
}

func tell(news *chan struct{}) {
	if *news != nil {
		close(*news)
		*news = nil
	}
}

// hold blocks a caller of [Client.Go] for as long as its message could take the last of the room and be stuck there. Only
// an attempt can tell. Meanwhile the caller holds the message as one of [Client.Send] does, so the others' can be tried too.
func (r *room) hold(k *call) {
	if !r.needsLast(k) {
		return
	}
	// Thousands may be held, so each has its own channel: r.changed would wake them all at every answer.
	resume := make(chan struct{})
	k.patient, k.resume = true, resume
	place := r.held.PushBack(k)
	r.lock.Unlock()
	<-resume // the end of the caller's context answers the call, and so does Close
	r.lock.Lock()
	r.held.Remove(place)
}

// releaseHeld lets the callers of [room.hold] go, in their order, while there is room to keep their messages.
func (r *room) releaseHeld() {
	for place := r.held.Front(); place != nil; place = r.held.Front() {
		k := place.Value.(*call)
		if k.done != nil && r.needsLast(k) {
			return
		}
		r.held.Remove(place)
		k.release()
	}
}

// needsLast reports whether to keep k would leave under an eighth of MaxPendingBytes, where much is stuck.
func (r *room) needsLast(k *call) bool {
	kept := r.pending - r.lent
	if k.lent != nil {
		kept += k.size()
	}
	return r.stalled >= r.limit && kept > 3*r.limit-r.limit/8
}
