package client

import "hash/maphash"

// doubted remembers the ids of calls that have ended with [ErrUnknown]. Their callers are told to send them
// again, perhaps among new messages, and perhaps long after the Client has settled them by itself. Such a
// repeat is not new, whatever its [Ordering] says, and a successor that named it would overtake others.
//
// It is a Bloom filter, so that its size is fixed and it forgets nothing. To take a new id for a
// repeat costs a round trip; after a million doubts, that happens to one id in 200.
type doubted struct {
	seed maphash.Seed
	bits []uint64 // nil until the first doubt

	starts doubtStarts
}

const doubtedBits = 1 << 24

func (d *doubted) add(id messageID) {
	if d.bits == nil {
		d.seed, d.bits = maphash.MakeSeed(), make([]uint64, doubtedBits/64)
	}
	for _, bit := range d.places(id) {
		d.bits[bit/64] |= 1 << (bit % 64)
	}
}

func (d *doubted) mayHave(id messageID) bool {
	if d.bits == nil {
		return false
	}
	for _, bit := range d.places(id) {
		if d.bits[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

func (d *doubted) places(id messageID) [3]uint64 {
	hash := maphash.Comparable(d.seed, id)
	first, step := hash, hash>>32
	return [3]uint64{first % doubtedBits, (first + step) % doubtedBits, (first + 2*step) % doubtedBits}
}
