package wal

// A record may refer to bytes of an earlier one, in place of repeating them.
//
// Invariant: no replay begins between the two. A replay begins only at the start of a segment or at a [Log.Cut],
// and no reference reaches back across either. So whoever reads a record has just read the one that it
// refers to, whole and genuine, and no segment is kept or needed for the sake of another.
//
// What a reference saves is the device's bandwidth, and not its room: a segment ends where it would have been full
// without any, and its file is as long. So its size still bounds the work of its replay, and the room that its records take elsewhere.

// Reference describes what a record takes from an earlier one.
type Reference struct {
	To    Position
	Saves int // how much longer the record would be without it
}

// AppendReferring is [Log.Append] for a record with a reference. It adds nothing, and
// reports false, if a replay could begin between the two. The caller then appends the record in full.
func (l *Log) AppendReferring(ref Reference, size int, fill func(record []byte)) (Position, bool) {
	return l.append(&ref, size, fill)
}

// alwaysReplays reports whether every replay that reads the next record reads that position too. It needs the lock.
func (l *Log) alwaysReplays(p Position) bool {
	return p.Segment == l.start.Segment && !p.Before(l.cut) && !l.cutting
}

// Cut returns a position at which a [Replay] may begin. All records that were appended
// before the call are on the disk, and lie before it. Calls must not overlap.
func (l *Log) Cut() (Position, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cutting = true // the sync lets others append, and nobody knows yet on which side of the cut
	err := l.sync(l.last)
	l.cut, l.cutting = l.durable, false
	return l.cut, err
}
