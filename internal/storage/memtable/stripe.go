package memtable

import (
	"bytes"
	"sync/atomic"
)

// A key's first byte is its kind. From slicedKind on, the second is the top of a slice's number, which
// spreads the rows evenly and keeps a shard's together. Any other keys work too, only with less concurrency.
const (
	slicedKind   = 0x20
	partsPerKind = 64
	// The last stripe has all rows of the earlier kinds.
	stripes = partsPerKind + 1
)

// A part is a range of keys of one kind and one stripe. Parts are numbered in the order of their keys.
type part int

func partOf(key []byte) part {
	switch {
	case len(key) == 0:
		return 0
	case len(key) == 1 || key[0] < slicedKind:
		return part(key[0]) * partsPerKind
	}
	return part(key[0])*partsPerKind + part(min(key[1], partsPerKind-1))
}

func (p part) kind() byte { return byte(p / partsPerKind) }

func (p part) stripe() int {
	if p.kind() < slicedKind && p%partsPerKind == 0 {
		return stripes - 1
	}
	return int(p % partsPerKind)
}

// A stripe is the rows of a window that share a lock.
type stripe struct {
	arena
	hashed  hashIndex
	ordinal [256]uint16 // of a kind among parts, from 1
	parts   []*partRows
	bytes   int64 // of the keys and values of its rows' latest versions
}

// A rowID is a row's place in its part. It never changes.
type rowID uint32

// partRows is a part's rows in the order of their first writes.
type partRows struct {
	arena  *arena
	latest []ref    // by rowID
	slices []uint16 // likewise: the two bytes after each key's kind
	order  order    // needs the stripe's lock, even in a window that is frozen
}

// listedRowSize is what a row takes in those two lists.
const listedRowSize = 6

func (p *partRows) version(id rowID) version { return p.arena.version(p.latest[id]) }

func (p *partRows) key(id rowID) []byte { return p.version(id).key() }

// part returns nil if the stripe has no row of that kind.
func (s *stripe) part(kind byte) *partRows {
	if n := s.ordinal[kind]; n != 0 {
		return s.parts[n-1]
	}
	return nil
}

// find returns where the stripe keeps a row's latest version, or nil.
func (s *stripe) find(kind byte, key []byte, hash uint32) *ref {
	if rows := s.part(kind); rows != nil {
		for id := range s.hashed.candidates(hash) { // which may be of another kind
			if int(id) < len(rows.latest) && bytes.Equal(rows.key(id), key) {
				return &rows.latest[id]
			}
		}
	}
	return nil
}

// write sets or deletes a row. A deleted one keeps its place, since it must hide the row in the tree.
func (s *stripe) write(kind byte, w Write, hash, seq uint32, views []uint32) {
	flags := byte(flagWasSet)
	if w.Op == Delete {
		flags = flagDeleted
	}
	s.bytes += int64(len(w.Key) + len(w.Value))
	if row := s.find(kind, w.Key, hash); row != nil {
		old := s.version(*row)
		flags = flags&flagDeleted | old.flags()&flagWasSet
		s.bytes -= int64(old.size() - versionHeader)
		// The old version is freed first, so a new one of about its size takes that very block.
		*row = s.newVersion(s.prune(*row, seq, views), seq, flags, w.Key, w.Value)
		return
	}
	rows := s.part(kind)
	if rows == nil {
		rows = &partRows{arena: &s.arena}
		s.parts = append(s.parts, rows)
		s.ordinal[kind] = uint16(len(s.parts))
	}
	grown, room := s.hashed.add(hash, rowID(len(rows.latest))), cap(rows.latest)
	rows.latest = append(rows.latest, s.newVersion(0, seq, flags, w.Key, w.Value))
	rows.slices = append(rows.slices, uint16(bytesAt(w.Key, 1)>>16))
	if grown += (cap(rows.latest) - room) * listedRowSize; grown > 0 {
		s.size.Add(int64(grown))
	}
}

// A kindSet has a bit for each kind.
type kindSet [4]atomic.Uint64

func (s *kindSet) has(kind byte) bool { return s[kind/64].Load()&(1<<(kind%64)) != 0 }

func (s *kindSet) add(kinds [4]uint64) {
	for i, bits := range kinds {
		if bits&^s[i].Load() != 0 {
			s[i].Or(bits)
		}
	}
}

// kindsOf has every kind that a span with an end may touch.
func kindsOf(s Span) (kinds [4]uint64) {
	for kind := int(partOf(s.Start).kind()); kind <= int(partOf(s.End).kind()); kind++ {
		kinds[kind/64] |= 1 << (kind % 64)
	}
	return kinds
}
