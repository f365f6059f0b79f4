package client

import (
	"hash/maphash"
	"sync"
)

// backlog is every unsettled call, each in its line. It has no clock, and is guarded by the Client's lock.
type backlog struct {
	room         room
	lines        []*line // every one that is not empty
	blocked      int     // of those; see doubt.go
	ordered      actorLines
	count        int              // of calls
	calls        map[uint64]int32 // how many each message has, by [messageID.hash], but for the calls that have begun an ordered line
	doubts       doubtStarts
	stopAndWaits idleStopAndWaits
	taken        uint64 // calls so far
	closed       bool
}

func newBacklog(lock *sync.Mutex, limit int) *backlog {
	return &backlog{room: room{lock: lock, limit: limit}, ordered: actorLines{}, calls: map[uint64]int32{}, stopAndWaits: idleStopAndWaits{}}
}

var messageSeed = maphash.MakeSeed()

// hash stands for a message among the unsettled ones. If two shared it, the later would pass for a repeat, which only adds doubt.
func (id messageID) hash() uint64 { return maphash.Comparable(messageSeed, id) }

// repeats reports whether a call that is not yet taken has the message of one that is unsettled.
func (b *backlog) repeats(k *call) bool {
	l := b.ordered.of(&k.founded)
	return l != nil && l.head.hash == k.hash || b.calls[k.hash] > 0
}

// moving reports whether any call is still being sent.
func (b *backlog) moving() bool { return len(b.lines) > b.blocked }

// add puts a call at the end of its line.
func (b *backlog) add(k *call) *line {
	var l *line
	if k.Ordering != AnyOrder {
		l = b.ordered.of(&k.founded)
	}
	if l == nil {
		l = &k.founded
		l.place, l.ordered = len(b.lines), k.Ordering != AnyOrder
		if b.lines = append(b.lines, l); l.ordered {
			b.ordered.add(l)
			b.stopAndWaits.restore(l)
		}
	}
	b.taken++
	k.number = b.taken
	l.push(k)
	if b.count++; !k.founded.ordered {
		b.calls[k.hash]++
	}
	b.setBlocked(l, false)
	b.room.account(l, k.size())
	return l
}

// settle answers a call and takes it out of its line.
func (b *backlog) settle(k *call, ack Ack, err error, out *results) {
	k.answer(ack, err, out)
	if k.unwatch != nil {
		k.unwatch()
	}
	l := k.line
	if k == l.head {
		b.setBlocked(l, false)
	}
	l.remove(k)
	switch b.count--; {
	case b.closed && k.inDoubt(): // a repeat after Close is still told of the doubt
		b.calls[k.hash]++
	case k.founded.ordered:
	case b.calls[k.hash] > 1:
		b.calls[k.hash]--
	default:
		delete(b.calls, k.hash)
	}
	if b.room.account(l, -k.size()); l.head == nil {
		b.drop(l)
	}
	if !k.inFlight { // which it may be at Close
		k.Body, k.unwatch = nil, nil // the line within it may be kept
	}
}

func (b *backlog) drop(l *line) {
	tell(&l.eased)
	last := len(b.lines) - 1
	b.lines[last].place = l.place
	b.lines[l.place] = b.lines[last]
	b.lines[last], b.lines = nil, b.lines[:last]
	if l.ordered {
		b.ordered.remove(l)
		b.stopAndWaits.keep(l)
	}
}

// close fails every call.
func (b *backlog) close(out *results) {
	for b.closed = true; len(b.lines) > 0; {
		k := b.lines[0].tail
		b.settle(k, Ack{}, k.failure(ErrClosed), out)
	}
}
