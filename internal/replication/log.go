package replication

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// onDisk is the data of a stub: an entry that is not in memory. Raft only passes entries
// on, to the applier or to a follower, so it is given stubs and never waits for the disk.
// Their size makes its limits in bytes bound their number.
var onDisk = make([]byte, 4<<10)

func isStub(e *raftpb.Entry) bool { return len(e.Data) > 0 && &e.Data[0] == &onDisk[0] }

// entryID names a log entry.
type entryID struct{ index, term uint64 }

type sized struct {
	index uint64
	bytes int
}

// raftLog is a replica's view of its log on disk, guarded by its group's lock.
//
// The view changes when a write is handed to the writer, not when it is synced.
// That is safe because Raft keeps an entry itself until told that the store has it,
// and only then asks for it here.
type raftLog struct {
	db    *disk.Store
	shard ident.Shard

	// terms holds the first entry of each term. terms[0] is the last entry
	// truncated away.
	terms   []entryID
	sums    []logSum // up to each entry, from the last truncated on
	changes []uint64 // the entries that change the membership
	splits  []loggedSplit
	large   []sized // the entries that are over pieceBytes
	last    uint64
	bytes   int // roughly, on disk
	keeper  logKeeper

	tail      []*raftpb.Entry // ends at last
	tailBytes int
	tails     *atomic.Int64 // the bytes of all the store's
	unstored  int           // entries that the writer has yet to put in the store, which the tail keeps
}

func openLog(db *disk.Store, shard ident.Shard, truncated *pb.Mark, tails *atomic.Int64) (*raftLog, error) {
	l := &raftLog{db: db, shard: shard, tails: tails, terms: []entryID{{truncated.Index, truncated.Term}}, last: truncated.Index}
	l.sums = []logSum{logSum(truncated.Sum)}
	err := l.read(l.last+1, func(e *raftpb.Entry) bool {
		l.note(e)
		return true
	})
	return l, err
}

// read visits the entries on disk from lo on, and insists on no gaps. The replica must not be running.
func (l *raftLog) read(lo uint64, visit func(*raftpb.Entry) bool) error {
	var bad error
	r := l.db.Entries(l.shard)
	defer r.Close()
	err := r.Scan(lo, func(value []byte) bool {
		var e pb.Entry
		if e.UnmarshalVTUnsafe(value) != nil || e.Index != lo {
			bad = l.lacks(lo)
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

// piece says how far to read from lo on, at most, and how much memory that takes: either
// one large entry, or others up to pieceBytes.
func (l *raftLog) piece(lo uint64) (hi uint64, bytes int) {
	switch i := sort.Search(len(l.large), func(i int) bool { return l.large[i].index >= lo }); {
	case i == len(l.large):
		return l.last + 1, pieceBytes
	case l.large[i].index == lo:
		return lo + 1, l.large[i].bytes
	default:
		return l.large[i].index, pieceBytes
	}
}

// load reads a [raftLog.piece] from the disk. It needs no lock.
//
// It looks each entry up. An iterator would read and hold a block of every level, and a block
// is as large as its largest row, so it would take many times the memory that was set aside.
func (l *raftLog) load(lo, hi uint64, bytes int) (entries []*raftpb.Entry, err error) {
	return l.loadStep(lo, hi, bytes, func() {})
}

func (l *raftLog) loadStep(lo, hi uint64, bytes int, step func()) (entries []*raftpb.Entry, err error) {
	r := l.db.Entries(l.shard)
	defer r.Close()
	for ; lo < hi && bytes > 0; lo++ {
		step()
		stored, err := l.get(r, lo)
		if err != nil {
			return nil, err
		}
		e := raftEntry(stored)
		if bytes -= entrySize(e); bytes >= 0 {
			entries = append(entries, e)
		}
	}
	if len(entries) == 0 {
		return nil, l.lacks(lo)
	}
	return entries, nil
}

// get reads an entry that must be on the disk.
func (l *raftLog) get(r *disk.EntryReader, index uint64) (*pb.Entry, error) {
	stored := new(pb.Entry)
	value, err := r.Get(index)
	if errors.Is(err, disk.ErrNotFound) || err == nil && (stored.UnmarshalVTUnsafe(value) != nil || stored.Index != index) {
		return nil, l.lacks(index)
	}
	return stored, err
}

func (l *raftLog) lacks(index uint64) error {
	return fmt.Errorf("%w: shard %d's log lacks entry %d", disk.ErrCorrupt, l.shard, index)
}

func (l *raftLog) note(e *raftpb.Entry) {
	l.last = e.GetIndex()
	before := l.sums[:l.last-l.truncated()]
	l.sums = append(before, before[len(before)-1].then(e))
	l.bytes += entrySize(e)
	if entrySize(e) > pieceBytes {
		l.large = append(l.large, sized{l.last, entrySize(e)})
	}
	if e.GetType() != raftpb.EntryNormal {
		l.changes = append(l.changes, l.last)
	} else if split := splitIn(e.Data); split != nil {
		l.splits = append(l.splits, loggedSplit{l.last, split})
	}
	if e.GetTerm() != l.lastTerm() {
		l.terms = append(l.terms, entryID{e.GetIndex(), e.GetTerm()})
	}
}

func entrySize(e *raftpb.Entry) int { return len(e.Data) + 32 }

func sizeOf(entries []*raftpb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += entrySize(e)
	}
	return bytes
}

func (l *raftLog) truncated() uint64 { return l.terms[0].index }

func (l *raftLog) lastTerm() uint64 { return l.terms[len(l.terms)-1].term }

func (l *raftLog) tailStart() uint64 { return l.last + 1 - uint64(len(l.tail)) }

// append adds entries, which replace any from their first index on.
func (l *raftLog) append(entries []*raftpb.Entry) {
	if first := entries[0].GetIndex(); first <= l.last {
		l.terms = slices.DeleteFunc(l.terms, func(id entryID) bool { return id.index >= first })
		l.changes = slices.DeleteFunc(l.changes, func(index uint64) bool { return index >= first })
		l.large = slices.DeleteFunc(l.large, func(e sized) bool { return e.index >= first })
		l.splits = slices.DeleteFunc(l.splits, func(s loggedSplit) bool { return s.index >= first })
		for n := len(l.tail); n > 0 && l.tail[n-1].GetIndex() >= first; n-- {
			l.hold(-entrySize(l.tail[n-1]))
			l.tail[n-1], l.tail = nil, l.tail[:n-1]
		}
	}
	for _, e := range entries {
		l.note(e)
		l.tail = append(l.tail, e)
		l.hold(entrySize(e))
	}
	l.unstored += len(entries)
}

func (l *raftLog) hold(bytes int) {
	l.tailBytes += bytes
	l.tails.Add(int64(bytes))
}

// evict drops the entries up to index from memory.
func (l *raftLog) evict(index uint64) {
	for len(l.tail) > l.unstored && l.tail[0].GetIndex() <= index {
		l.hold(-entrySize(l.tail[0]))
		l.tail[0] = nil
		l.tail = l.tail[1:]
	}
}

// shrink evicts while all tails together are over their budget, and this one over its share.
func (l *raftLog) shrink(budget, share int) {
	for len(l.tail) > l.unstored && l.tailBytes > share && l.tails.Load() > int64(budget) {
		l.evict(l.tailStart())
	}
}

// recent returns the entries from lo on that fit in maxBytes, and their size. There are
// none if the first is not in memory.
func (l *raftLog) recent(lo uint64, maxBytes int) (entries []*raftpb.Entry, bytes int) {
	if lo < l.tailStart() || lo > l.last {
		return nil, 0
	}
	entries = l.tail[lo-l.tailStart():]
	for i, e := range entries {
		if bytes+entrySize(e) > maxBytes {
			return entries[:i], bytes
		}
		bytes += entrySize(e)
	}
	return entries, bytes
}

// entry returns an entry of the log, or its stub.
func (l *raftLog) entry(index uint64) *raftpb.Entry {
	if start := l.tailStart(); index >= start {
		return l.tail[index-start]
	}
	kind := raftpb.EntryNormal
	if slices.Contains(l.changes, index) {
		kind = raftpb.EntryConfChange // Raft looks for those before it campaigns
	}
	return &raftpb.Entry{Index: &index, Term: new(l.terms[l.run(index)].term), Type: &kind, Data: onDisk}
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
	l.changes = slices.DeleteFunc(l.changes, func(change uint64) bool { return change <= index })
	l.large = slices.DeleteFunc(l.large, func(e sized) bool { return e.index <= index })
	l.splits = slices.DeleteFunc(l.splits, func(s loggedSplit) bool { return s.index <= index })
	l.sums = l.sums[index-l.truncated():]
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
	var entries []*raftpb.Entry
	for size := uint64(0); lo < hi; lo++ {
		e := l.entry(lo)
		if size += uint64(entrySize(e)); size > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}
