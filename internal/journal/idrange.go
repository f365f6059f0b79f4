package journal

import (
	"container/list"

	"github.com/cespare/xxhash/v2"
)

const (
	// idsInWord gives a full range about 2% of false positives, and a new one 0.6%.
	idsInWord = 6
	// minRoom is the fewest further ids that a new range can take.
	minRoom = 128
	// risingIDs is how many ids must have been a range's greatest yet, for its ids to be taken
	// for ones that count up. Random ones give about five, in a range that began empty.
	risingIDs = 16
	// rangeOverhead is an idRange and its places in the tree and the list.
	rangeOverhead = 240
)

// idBounds are the ids from start, up to but without end. An empty end is no limit.
type idBounds struct{ start, end string }

func (b idBounds) contains(id string) bool { return id >= b.start && (id < b.end || b.end == "") }

// idRange is a Bloom filter of an actor's ids within some bounds. An id has all
// its bits in one word, so a look costs one cache miss.
type idRange struct {
	actor string
	idBounds
	words []uint64
	room  int    // for further ids
	top   []byte // the greatest id in it
	rises int    // how often that has changed since it was made

	bytes  int64
	usedAt *list.Element
}

// newIDRange has room for half as many ids again.
func newIDRange(actor string, bounds idBounds, ids *idSet) *idRange {
	n := len(ids.hashes)
	r := &idRange{actor: actor, idBounds: bounds, words: make([]uint64, (n+max(n/2, minRoom))/idsInWord+1), top: ids.top}
	r.room = idsInWord*len(r.words) - n
	r.bytes = int64(rangeOverhead + len(actor) + len(r.start) + len(r.end) + cap(r.top) + 8*len(r.words))
	for _, hash := range ids.hashes {
		word, mask := r.place(hash)
		*word |= mask
	}
	return r
}

// place chooses an id's word, and six bits in it.
func (r *idRange) place(hash uint64) (word *uint64, mask uint64) {
	for range 6 {
		mask |= 1 << (hash % 64)
		hash >>= 6
	}
	return &r.words[uint32(hash)%uint32(len(r.words))], mask
}

func (r *idRange) mayHave(id string) bool {
	word, mask := r.place(xxhash.Sum64String(id))
	return *word&mask == mask
}

func (r *idRange) add(id string) {
	word, mask := r.place(xxhash.Sum64String(id))
	*word |= mask
	r.room--
	if id > string(r.top) {
		r.top = append(r.top[:0], id...)
		r.rises++
	}
}

// moveUp empties a range whose ids count up, by moving its start above them all, and
// reports whether it did. Such ids never need the store again, even while the filter is
// too full to read new ranges often.
func (r *idRange) moveUp() bool {
	next := string(r.top) + "\x00"
	if r.rises < risingIDs || !r.contains(next) {
		return false
	}
	clear(r.words)
	r.start, r.room, r.rises = next, idsInWord*len(r.words), 0
	return true
}

// idSet gathers the ids for a range.
type idSet struct {
	hashes []uint64
	top    []byte
}

func (s *idSet) add(id []byte) {
	s.hashes = append(s.hashes, xxhash.Sum64(id))
	if string(id) > string(s.top) {
		s.top = append(s.top[:0], id...)
	}
}
