package memtable

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
)

// A version is a row as one write left it. It lies in an arena, as
//
//	older:4 seq:4 flags:1 keySize:3 valueSize:4 sum:4 key value
//
// A window numbers its writes from 1, and a view sees those up to its own number.
// A row's older versions are kept only while a view sees them.
type version []byte

const (
	versionHeader = 20

	flagDeleted = 1
	flagWasSet  = 2 // the window's first write of the row set it

	// everything is the number of a view of a window that takes no more writes.
	everything = math.MaxUint32
)

func (v version) older() ref     { return ref(binary.LittleEndian.Uint32(v)) }
func (v version) setOlder(r ref) { binary.LittleEndian.PutUint32(v, uint32(r)) }
func (v version) seq() uint32    { return binary.LittleEndian.Uint32(v[4:]) }
func (v version) flags() byte    { return v[8] }
func (v version) deleted() bool  { return v.flags()&flagDeleted != 0 }
func (v version) keyEnd() int    { return versionHeader + int(binary.LittleEndian.Uint32(v[8:])>>8) }
func (v version) size() int      { return v.keyEnd() + int(binary.LittleEndian.Uint32(v[12:])) }
func (v version) key() []byte    { return slices.Clip(v[versionHeader:v.keyEnd()]) }
func (v version) value() []byte  { return slices.Clip(v[v.keyEnd():v.size()]) }

// warm reads a byte in each of the version's first cache lines, and the caller must seem to use the result.
func (v version) warm() uint32 {
	last := len(v) - 1
	return uint32(v[0]) + uint32(v[min(64, last)]) + uint32(v[min(128, last)])
}

func (a *arena) version(r ref) version { return a.at(r) }

func (a *arena) newVersion(older ref, seq uint32, flags byte, key, value []byte) ref {
	r := a.alloc(versionHeader + len(key) + len(value))
	v := a.version(r)
	v.setOlder(older)
	binary.LittleEndian.PutUint32(v[4:], seq)
	binary.LittleEndian.PutUint32(v[8:], uint32(len(key))<<8|uint32(flags))
	binary.LittleEndian.PutUint32(v[12:], uint32(len(value)))
	copy(v[versionHeader+copy(v[versionHeader:], key):], value)
	binary.LittleEndian.PutUint32(v[16:], v.sumOf(key, value)) // not of the copy, whose cells may be stuck
	return r
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (v version) sumOf(key, value []byte) uint32 {
	return crc32.Update(crc32.Update(v.seed(), castagnoli, key), castagnoli, value)
}

// seed brings the number, the flags and the key's size into the sum.
func (v version) seed() uint32 { return v.seq()*0x9e3779b1 ^ binary.LittleEndian.Uint32(v[8:]) }

// changedInMemory ends the process. The log has the row as it was written, so the next start is sound.
const changedInMemory = "memtable: a row has changed in memory since it was written; have this machine's memory tested"

// check comes before a row leaves the table. A row lies here for up to minutes, and the files' checksums begin only
// at its flush. So a bit that flipped meanwhile would stay in this replica, until a comparison with the others came by.
func (v version) check() {
	sum, size := binary.LittleEndian.Uint32(v[16:]), v.size()
	if size > len(v) || crc32.Update(v.seed(), castagnoli, v[versionHeader:size]) != sum {
		go panic(changedInMemory) // where no caller recovers from it
		select {}
	}
}

// seenBetween reports whether a view sees the write from, and not the write until. Views are sorted.
func seenBetween(views []uint32, from, until uint32) bool {
	i, _ := slices.BinarySearch(views, from)
	return i < len(views) && views[i] < until
}

// prune frees those of a row's versions that no view sees once the write until has replaced it. It returns the rest.
func (a *arena) prune(r ref, until uint32, views []uint32) ref {
	for r != 0 {
		v := a.version(r)
		older := v.older()
		if seenBetween(views, v.seq(), until) {
			v.setOlder(a.prune(older, v.seq(), views))
			break
		}
		a.release(r, v.size())
		r = older
	}
	return r
}

// seenAt is the version of a row that a view sees, or nil.
func (a *arena) seenAt(r ref, view uint32) version {
	for r != 0 {
		v := a.version(r)
		if v.seq() <= view {
			return v
		}
		r = v.older()
	}
	return nil
}
