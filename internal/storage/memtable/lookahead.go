package memtable

// lookaheadWrites is about how many cache misses a processor can have under way.
const lookaheadWrites = 24

// A lookahead applies writes a few at a time. One alone waits for memory twice, for its leaf and then for
// a row, and that is most of its cost. Here a tight loop first reads those for all, so the waits overlap.
type lookahead struct {
	writes []aheadWrite
	sum    uint32 // keeps the compiler from dropping those reads
}

type aheadWrite struct {
	Write
	stripe *stripe
	kind   byte
	seq    uint32

	place   place
	closest version
	// The place holds while the part has so many leaves, and its own so many rows.
	leaves int
	rows   uint32
}

func (a *lookahead) add(s *stripe, kind byte, w Write, seq uint32, views []uint32) {
	a.writes = append(a.writes, aheadWrite{Write: w, stripe: s, kind: kind, seq: seq, place: s.findLeaf(kind, w.Key), leaves: len(s.fences(kind))})
	if len(a.writes) == lookaheadWrites {
		a.apply(views)
	}
}

func (a *lookahead) apply(views []uint32) {
	var sum uint32
	for i := range a.writes {
		if l := a.writes[i].place.leaf; l != nil {
			sum += l.count + l.branches[15] + l.branches[31] + l.branches[47] + uint32(l.rows[0]+l.rows[16]+l.rows[32]+l.rows[48])
		}
	}
	for i := range a.writes {
		if w := &a.writes[i]; w.leaves > 0 {
			l := w.place.leaf
			w.rows, w.place.slot = l.count, l.closest(w.Key)
			w.closest = w.stripe.version(l.rows[w.place.slot])
		}
	}
	for i := range a.writes {
		if v := a.writes[i].closest; len(v) > 64 {
			sum += uint32(v[0]) + uint32(v[64])
		}
	}
	a.sum = sum
	for i := range a.writes {
		w := &a.writes[i]
		if w.leaves > 0 && w.leaves == len(w.stripe.fences(w.kind)) && w.rows == w.place.leaf.count {
			w.stripe.findSlot(&w.place, w.Key)
		} else {
			w.place = w.stripe.find(w.kind, w.Key)
		}
		w.stripe.write(w.kind, w.place, w.Write, w.seq, views)
	}
	clear(a.writes)
	a.writes = a.writes[:0]
}
