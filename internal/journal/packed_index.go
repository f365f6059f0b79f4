package journal

import "math/bits"

// packedIndex finds records by a hash of their address. Of two that collide, the earlier is forgotten.
//
// It is a table with linear probing, from which nothing is ever deleted. A slot goes stale when its record is taken
// out or its chunk is dropped, and is left behind when the table is next rebuilt. So an actor costs one miss of the
// processor's cache to unpack and one to pack, and a chunk is dropped unread. A map took seven.
type packedIndex struct {
	slots []packedSlot // none, or a power of two
	used  int          // stale ones too
}

type packedSlot struct {
	hash uint64 // zero if the slot is unused
	at   packedPlace
}

// packedPlace is a chunk's number, which is never zero, and where in it a record lies.
type packedPlace struct {
	chunk        uint32
	offset, size uint16
}

const packedSlotBytes = 16

func (x *packedIndex) bytes() int { return len(x.slots) * packedSlotBytes }

// slot is where a hash is, or would go. There must be slots.
func (x *packedIndex) slot(hash uint64) *packedSlot {
	for i := hash; ; i++ {
		if s := &x.slots[i&uint64(len(x.slots)-1)]; s.hash == hash || s.hash == 0 {
			return s
		}
	}
}

// warm reads a byte of the first slot that [packedIndex.slot] would.
func (x *packedIndex) warm(hash uint64) byte {
	if len(x.slots) == 0 {
		return 0
	}
	return byte(x.slots[hash&uint64(len(x.slots)-1)].hash)
}

// put is told the number of the oldest chunk that is kept.
func (x *packedIndex) put(hash uint64, at packedPlace, oldest uint32) {
	if 4*x.used >= 3*len(x.slots) {
		x.rebuild(oldest)
	}
	s := x.slot(hash)
	if s.hash == 0 {
		x.used++
	}
	*s = packedSlot{hash, at}
}

// rebuild leaves the table at most half full.
func (x *packedIndex) rebuild(oldest uint32) {
	old := x.slots
	x.used = 0
	for _, s := range old {
		if s.at.chunk >= oldest {
			x.used++
		}
	}
	x.slots = make([]packedSlot, 2<<bits.Len(uint(max(x.used, 15))))
	for _, s := range old {
		if s.at.chunk >= oldest {
			*x.slot(s.hash) = s
		}
	}
}
