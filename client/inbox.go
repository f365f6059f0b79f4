package client

import (
	"context"
	"sync"
	"time"
)

const (
	// A Client is busy if it has taken inboxCalls within busyWithin. It then takes so many at a time.
	inboxCalls, busyWithin = 128, 4 * time.Millisecond
	// inboxWait is the longest that a call lies in the inbox. Mostly an answer comes sooner, and has it taken.
	inboxWait = 500 * time.Microsecond
	// inboxBytes bounds the work that the next holder of the Client's lock finds.
	inboxBytes = 1 << 20
)

// inbox lets a busy Client's callers leave their messages without taking its lock. If each message took that, callers
// would fall asleep behind every answer that is being taken in, and the lock would pass no faster than threads wake.
//
// A call in the inbox counts as taken. So whoever would add, settle or count calls empties it first: see [dispatcher.lock].
// It is open only while all that it can hold would leave plenty of room.
type inbox struct {
	mu      sync.Mutex
	open    bool // changed under the Client's lock too
	entries []entry
	bytes   int
	timed   bool // a timer will have it emptied

	// The Client's lock guards the rest.
	spare []entry
	since time.Time
	taken int // calls since then
}

// entry is a call that is not yet in its line.
type entry struct {
	*call
	ctx context.Context
}

// leave reports whether the inbox has taken the entry.
func (d *dispatcher) leave(e entry) bool {
	in, size := &d.inbox, e.size()
	in.mu.Lock()
	if !in.open || in.bytes+size > inboxBytes {
		in.mu.Unlock()
		return false
	}
	in.entries, in.bytes = append(in.entries, e), in.bytes+size
	due, timed := len(in.entries)%inboxCalls == 0, in.timed
	in.timed = true
	in.mu.Unlock()

	if !timed {
		time.AfterFunc(inboxWait, func() {
			in.mu.Lock()
			in.timed = false
			in.mu.Unlock()
			d.lock()
			d.mu.Unlock()
		})
	}
	if due && d.mu.TryLock() {
		d.emptyInbox()
		d.wake()
		d.mu.Unlock()
	}
	return true
}

// lock takes d.mu, and then what the inbox has.
func (d *dispatcher) lock() {
	d.mu.Lock()
	if d.emptyInbox() {
		d.wake()
	}
}

// emptyInbox queues its calls, and reports whether there were any. The caller dispatches them.
func (d *dispatcher) emptyInbox() bool {
	in := &d.inbox
	if !in.open {
		return false
	}
	now := time.Now()
	stays := d.wantsInbox() && in.busy(now)
	in.mu.Lock()
	in.entries, in.spare, in.bytes, in.open = in.spare[:0], in.entries, 0, stays
	in.mu.Unlock()
	for _, e := range in.spare {
		e.noteRepeat(d.backlog, now)
		d.queue(d.take(e))
	}
	in.taken += len(in.spare)
	clear(in.spare)
	return len(in.spare) > 0
}

// noteTaken counts a call that has gone past the inbox, and opens that if the Client has become busy.
func (d *dispatcher) noteTaken(now time.Time) {
	in := &d.inbox
	if in.taken++; !in.open && in.taken >= inboxCalls && in.busy(now) && d.wantsInbox() {
		in.mu.Lock()
		in.open = true
		in.mu.Unlock()
	}
}

// wantsInbox is false for callers that have few messages under way, and wait for those before they send more.
// The room allows for the entries that are being taken, the next ones, and a call that goes past those.
func (d *dispatcher) wantsInbox() bool {
	room := &d.backlog.room
	return !d.closed && d.backlog.count >= 2*inboxCalls && room.pending+4*inboxBytes < room.limit
}

// busy judges the calls that have been counted, and begins a new count if they are enough to tell.
func (in *inbox) busy(now time.Time) bool {
	busy := now.Sub(in.since) < busyWithin*time.Duration(max(in.taken/inboxCalls, 1))
	if in.taken >= inboxCalls {
		in.since, in.taken = now, 0
	}
	return busy
}
