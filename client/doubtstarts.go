package client

import (
	"hash/maphash"
	"time"
)

// doubtStarts remembers since when each message has been in doubt, until a caller is told how it ended. The age
// belongs to the id and not to the call: a repeat may wait for days, long after the first call is settled or given up.
//
// Callers need not repeat, so it keeps only the latest doubts. Each [ErrUnknown] for an id makes that the latest again.
type doubtStarts struct {
	seed         maphash.Seed
	newer, older map[uint64]doubtStart // by the hash of a messageID; nil until the first doubt
}

type doubtStart struct {
	since   time.Time
	expired bool // a caller has been told that the doubt cannot be settled
}

// maxDoubtStarts is the size of each generation.
const maxDoubtStarts = 1 << 16

// note keeps the earlier of since and what is known.
func (d *doubtStarts) note(id messageID, since time.Time, expired bool) {
	if d.newer == nil {
		d.seed, d.newer = maphash.MakeSeed(), map[uint64]doubtStart{}
	}
	start := d.of(id)
	start.since, start.expired = earlier(since, start.since), start.expired || expired
	if len(d.newer) >= maxDoubtStarts {
		d.newer, d.older = map[uint64]doubtStart{}, d.newer
	}
	d.newer[maphash.Comparable(d.seed, id)] = start
}

// of returns zero for a message that is not known to be in doubt.
func (d *doubtStarts) of(id messageID) doubtStart {
	if d.newer == nil {
		return doubtStart{}
	}
	hash := maphash.Comparable(d.seed, id)
	if start, ok := d.newer[hash]; ok { // which has taken in the older
		return start
	}
	return d.older[hash]
}

func (d *doubtStarts) end(id messageID) {
	if d.newer != nil {
		hash := maphash.Comparable(d.seed, id)
		delete(d.newer, hash)
		delete(d.older, hash)
	}
}

// earlier takes a zero time for none.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
