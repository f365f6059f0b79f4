package journal

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// unsavedRows is what an actor's staged turns have put, and the disk may not have yet. A row is added before
// the actor's next turn begins, and leaves only once a read of the disk would find it, so there is no gap between the two.
type unsavedRows struct {
	mu        sync.Mutex
	*rowQueue // nil if there are none, so an idle actor pays next to nothing
}

// rowQueue has rows end to end, oldest first. Bytes are added and cut off but never changed, so a value stays valid.
type rowQueue struct {
	queue []byte
	cut   int // bytes so far, so that an offset holds as the queue moves

	// A queue that is too long to search has the offset of the newest row for each hash, of those before indexed.
	newest  map[uint64]int
	indexed int

	first [176]byte // room for an ordinary receipt
}

// unsavedEnd is where one turn's rows end.
type unsavedEnd struct {
	rows   *unsavedRows
	in     *rowQueue
	offset int
}

const (
	// A row begins with its kind, whether it is deleted, and the lengths of its name and its value.
	unsavedHeader = 1 + 1 + 4 + 4
	maxSearched   = 1 << 10
)

var unsavedSeed = maphash.MakeSeed()

type unsavedRow struct {
	kind        kind
	deleted     bool
	name, value []byte
}

func (r unsavedRow) size() int    { return unsavedHeader + len(r.name) + len(r.value) }
func (r unsavedRow) hash() uint64 { return maphash.Bytes(unsavedSeed, r.name) + uint64(r.kind) }

func (u *rowQueue) end() int { return u.cut + len(u.queue) }

func (u *rowQueue) at(offset int) unsavedRow {
	b := u.queue[offset-u.cut:]
	name, value := binary.LittleEndian.Uint32(b[2:]), binary.LittleEndian.Uint32(b[6:])
	return unsavedRow{kind(b[0]), b[1] != 0, b[unsavedHeader:][:name], b[unsavedHeader+name:][:value]}
}

// add copies a turn's rows, and returns where they end.
func (u *unsavedRows) add(rows []*pb.Write) unsavedEnd {
	size := 0
	for _, w := range rows {
		size += unsavedHeader + len(w.Name) + len(w.Value)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.rowQueue == nil {
		u.rowQueue = new(rowQueue)
		u.queue = u.first[:0]
	}
	q := slices.Grow(u.queue, size)
	for _, w := range rows {
		if q = append(q, byte(w.Kind), 0); w.Delete {
			q[len(q)-1] = 1
		}
		q = binary.LittleEndian.AppendUint32(q, uint32(len(w.Name)))
		q = binary.LittleEndian.AppendUint32(q, uint32(len(w.Value)))
		q = append(append(q, w.Name...), w.Value...)
	}
	u.queue = q
	return unsavedEnd{u, u.rowQueue, u.end()}
}

// forget drops the rows up to there.
func (e unsavedEnd) forget() {
	u, end := e.rows, e.offset
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.rowQueue != e.in || end <= u.cut { // appends that fail are settled in any order
		return
	} else if end == u.end() {
		u.rowQueue = nil
		return
	}
	for offset := u.cut; offset < min(end, u.indexed); {
		r := u.at(offset)
		if hash := r.hash(); u.newest[hash] == offset {
			delete(u.newest, hash)
		}
		offset += r.size()
	}
	u.queue, u.cut = u.queue[end-u.cut:], end
}

// find returns what the last turn that put a row did to it, unless the disk has that.
func (u *unsavedRows) find(k kind, name string) (last unsavedRow, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.rowQueue != nil && len(u.queue) > maxSearched {
		u.index()
		offset, ok := u.newest[maphash.String(unsavedSeed, name)+uint64(k)]
		if !ok {
			return last, false
		} else if r := u.at(offset); r.kind == k && string(r.name) == name {
			return r, true
		}
	}
	for r := range u.all {
		if r.kind == k && string(r.name) == name {
			last, found = r, true
		}
	}
	return last, found
}

func (u *rowQueue) index() {
	if u.newest == nil {
		u.newest = map[uint64]int{}
	}
	for u.indexed = max(u.indexed, u.cut); u.indexed < u.end(); {
		r := u.at(u.indexed)
		u.newest[r.hash()] = u.indexed
		u.indexed += r.size()
	}
}

func (u *rowQueue) all(yield func(unsavedRow) bool) {
	if u == nil {
		return
	}
	for offset := u.cut; offset < u.end(); {
		r := u.at(offset)
		if offset += r.size(); !yield(r) {
			return
		}
	}
}

// names lists the rows of a kind that have been put or deleted, some perhaps twice.
func (u *unsavedRows) names(k kind) []string {
	return u.namesWhere(func(r unsavedRow) bool { return r.kind == k })
}

func (u *unsavedRows) namesWhere(match func(unsavedRow) bool) (names []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for r := range u.all {
		if match(r) {
			names = append(names, string(r.name))
		}
	}
	return names
}
