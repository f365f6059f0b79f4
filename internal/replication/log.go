package replication

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// maxTailBytes bounds the entries that one log keeps in memory.
const maxTailBytes = 4 << 20

// catchUpBytes bounds what Raft gets of the disk at a time. Only a replica that is
// behind needs anything from there, and after a long cut thousands are at once.
// Raft repeats its first piece at every beat until that is acknowledged, and then
// keeps maxInflight pieces on their way, which all pass through the follower's one
// writer ahead of the entries that clients are waiting for.
const catchUpBytes = 8 << 10

// entryID names a log entry.
type entryID struct{ index, term uint64 }

// raftLog is a replica's view of its log on disk, guarded by its group's lock.
//
// The view changes when a write is handed to the writer, not when it is synced.
// That is safe because Raft keeps an entry itself until told that the store has it,
// and only then asks for it here.
type raftLog struct {
	db    pebble.Reader
	shard ident.Shard

	// terms holds the first entry of each term. terms[0] is the last entry
	// truncated away.
	terms []entryID
	last  uint64
	bytes int // roughly, on disk

	tail      []*raftpb.Entry // ends at last
	tailBytes int
}

func openLog(db pebble.Reader, shard ident.Shard, truncated *pb.Mark) (*raftLog, error) {
	l := &raftLog{db: db, shard: shard, terms: []entryID{{truncated.Index, truncated.Term}}, last: truncated.Index}
	err := l.read(l.last+1, 1<<64-1, func(e *raftpb.Entry) bool {
		l.note(e)
		return true
	})
	return l, err
}

// read visits the entries on disk from lo up to hi, and insists on no gaps.
func (l *raftLog) read(lo, hi uint64, visit func(*raftpb.Entry) bool) error {
	var bad error
	err := scan(l.db, []Span{{logKey(l.shard, lo), logKey(l.shard, hi)}}, nil, func(_, value []byte) bool {
		var e pb.Entry
		if e.UnmarshalVT(value) != nil || e.Index != lo {
			bad = fmt.Errorf("%w: shard %d's log lacks entry %d", disk.ErrCorrupt, l.shard, lo)
			return false
		}
		lo++
		return visit(raftEntry(&e))
	})
	if err != nil {
		return err
	}
	return bad
}

func (l *raftLog) note(e *raftpb.Entry) {
	l.last = e.GetIndex()
	l.bytes += entrySize(e)
	if e.GetTerm() != l.lastTerm() {
		l.terms = append(l.terms, entryID{e.GetIndex(), e.GetTerm()})
	}
}

func entrySize(e *raftpb.Entry) int { return len(e.Data) + 32 }

func (l *raftLog) truncated() uint64 { return l.terms[0].index }

func (l *raftLog) lastTerm() uint64 { return l.terms[len(l.terms)-1].term }

func (l *raftLog) tailStart() uint64 { return l.last + 1 - uint64(len(l.tail)) }

// append adds entries, which replace any from their first index on.
func (l *raftLog) append(entries []*raftpb.Entry) {
	if first := entries[0].GetIndex(); first <= l.last {
		l.terms = slices.DeleteFunc(l.terms, func(id entryID) bool { return id.index >= first })
		l.tail, l.tailBytes = nil, 0
	}
	for _, e := range entries {
		l.note(e)
		l.tail = append(l.tail, e)
		l.tailBytes += entrySize(e)
	}
	for l.tailBytes > maxTailBytes {
		l.evict(l.tailStart())
	}
}

// evict drops the entries up to index from memory.
func (l *raftLog) evict(index uint64) {
	for len(l.tail) > 0 && l.tail[0].GetIndex() <= index {
		l.tailBytes -= entrySize(l.tail[0])
		l.tail[0] = nil
		l.tail = l.tail[1:]
	}
}

// bytesUpTo estimates the size of the entries up to index.
func (l *raftLog) bytesUpTo(index uint64) int {
	if index <= l.truncated() {
		return 0
	}
	return int(float64(l.bytes) * float64(index-l.truncated()) / float64(l.last-l.truncated()))
}

// truncate forgets the entries up to index, and returns the last of them.
func (l *raftLog) truncate(index uint64) entryID {
	l.evict(index)
	l.bytes -= l.bytesUpTo(index)
	l.terms = l.terms[l.run(index):]
	l.terms[0].index = index
	return l.terms[0]
}

// run finds the element of terms that covers index.
func (l *raftLog) run(index uint64) int {
	i := len(l.terms) - 1
	for l.terms[i].index > index {
		i--
	}
	return i
}

// FirstIndex implements [raft.Storage].
func (l *raftLog) FirstIndex() (uint64, error) { return l.truncated() + 1, nil }

// LastIndex implements [raft.Storage].
func (l *raftLog) LastIndex() (uint64, error) { return l.last, nil }

// Term implements [raft.Storage].
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.truncated():
		return 0, raft.ErrCompacted
	case index > l.last:
		return 0, raft.ErrUnavailable
	}
	return l.terms[l.run(index)].term, nil
}

// Entries implements [raft.Storage].
func (l *raftLog) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	switch {
	case lo <= l.truncated():
		return nil, raft.ErrCompacted
	case hi > l.last+1:
		return nil, raft.ErrUnavailable
	}
	var (
		entries []*raftpb.Entry
		size    uint64
		full    bool
	)
	take := func(e *raftpb.Entry) bool {
		size += uint64(entrySize(e))
		if full = size > maxBytes && len(entries) > 0; !full {
			entries = append(entries, e)
			lo++
		}
		return !full
	}
	start := l.tailStart()
	if end := min(hi, start); lo < end {
		maxBytes = min(maxBytes, catchUpBytes)
		if err := l.read(lo, end, take); err != nil {
			return nil, err
		}
		if !full && lo < end {
			return nil, fmt.Errorf("%w: shard %d's log lacks entry %d", disk.ErrCorrupt, l.shard, lo)
		}
	}
	for !full && lo < hi {
		take(l.tail[lo-start])
	}
	return entries, nil
}
