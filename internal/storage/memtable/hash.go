package memtable

import (
	"hash/maphash"
	"iter"
	"os"
	"sync/atomic"
)

// A hashIndex finds a stripe's rows by their keys' hashes, mostly in one cache miss.
//
// It has one writer, and readers that need no lock: a slot is written once, and a larger table is
// filled before it replaces the old. A slot is a hash above a [rowID], or zero. The probing is linear.
type hashIndex struct {
	slots atomic.Pointer[[]uint64]
	count int
}

const firstSlots, slotSize = 16, 8

var variant = os.Getenv("V")

// hashSeed keeps clients from choosing keys that collide. Nothing but speed depends on it.
var hashSeed = maphash.MakeSeed()

// hashOf is never zero.
func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) | 1 }

// homeOf goes by the top of a hash, so that a table is copied to a larger one in order.
func homeOf(hash uint32, slots []uint64) int { return int(uint64(hash) * uint64(len(slots)) >> 32) }

func (h *hashIndex) table() []uint64 {
	if slots := h.slots.Load(); slots != nil {
		return *slots
	}
	return nil
}

// candidates yields the rows that have a hash.
func (h *hashIndex) candidates(hash uint32) iter.Seq[rowID] {
	return func(yield func(rowID) bool) {
		slots := h.table()
		for i := homeOf(hash, slots); slots != nil; i = (i + 1) & (len(slots) - 1) {
			slot := atomic.LoadUint64(&slots[i])
			if slot == 0 || uint32(slot>>32) == hash && !yield(rowID(slot)) {
				return
			}
		}
	}
}

func (h *hashIndex) has(hash uint32) bool {
	for range h.candidates(hash) {
		return true
	}
	return false
}

// add returns by how many bytes the index has grown.
func (h *hashIndex) add(hash uint32, id rowID) (grown int) {
	slots := h.table()
	if h.count++; h.count > len(slots)/4*3 {
		larger := make([]uint64, max(2*len(slots), firstSlots))
		for _, slot := range slots {
			if slot != 0 {
				*vacancy(larger, uint32(slot>>32)) = slot
			}
		}
		h.slots.Store(&larger)
		slots, grown = larger, (len(larger)-len(slots))*slotSize
	}
	if variant == "2" {
		*vacancy(slots, hash) = uint64(hash)<<32 | uint64(id)
		return grown
	}
	atomic.StoreUint64(vacancy(slots, hash), uint64(hash)<<32|uint64(id))
	return grown
}

func vacancy(slots []uint64, hash uint32) *uint64 {
	i := homeOf(hash, slots)
	for slots[i] != 0 {
		i = (i + 1) & (len(slots) - 1)
	}
	return &slots[i]
}
