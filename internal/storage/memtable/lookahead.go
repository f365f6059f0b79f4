package memtable

// lookaheadWrites is about how many cache misses a processor can have under way.
const lookaheadWrites = 24

// A lookahead applies writes a few at a time. One alone waits for memory several times, for fences, its leaf and then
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

	descent descent
	place   place
	closest version
	// The place holds while the part has no more fences, and its leaf so many rows.
	rows uint32
}

func (a *lookahead) add(s *stripe, kind byte, w Write, seq uint32, views []uint32) {
	a.writes = append(a.writes, aheadWrite{Write: w, stripe: s, kind: kind, seq: seq, descent: s.descend(kind, w.Key)})
	if len(a.writes) == lookaheadWrites {
		a.apply(views)
	}
}

// findLeaves takes all the descents a step at a time.
func (a *lookahead) findLeaves() (sum uint32) {
	var all [lookaheadWrites]*aheadWrite
	open := all[:0]
	for i := range a.writes {
		if w := &a.writes[i]; w.descent.fences != nil {
			if sum += uint32(w.descent.middle().leaf); !w.descent.done() {
				open = append(open, w)
			}
		}
	}
	for len(open) > 0 {
		for _, w := range open {
			if f := w.descent.middle(); f.prefix == w.descent.prefix {
				v := w.stripe.version(f.key)
				sum += uint32(v[0]) + uint32(v[min(48, len(v)-1)])
			}
		}
		rest := open[:0]
		for _, w := range open {
			if w.descent.step(w.stripe, w.Key); !w.descent.done() {
				rest = append(rest, w)
			}
		}
		open = rest
	}
	for i := range a.writes {
		w := &a.writes[i]
		w.place = w.descent.place(w.stripe)
	}
	return sum
}

func (a *lookahead) apply(views []uint32) {
	sum := a.findLeaves()
	for i := range a.writes {
		if l := a.writes[i].place.leaf; l != nil {
			sum += l.count + l.branches[15] + l.branches[31] + l.branches[47] + uint32(l.rows[0]+l.rows[16]+l.rows[32]+l.rows[48])
		}
	}
	for i := range a.writes {
		if w := &a.writes[i]; w.place.leaf != nil {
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
		if w.place.leaf != nil && len(w.descent.fences) == len(w.stripe.fences(w.kind)) && w.rows == w.place.leaf.count {
			w.stripe.findSlot(&w.place, w.Key)
		} else {
			w.place = w.stripe.find(w.kind, w.Key)
		}
		w.stripe.write(w.kind, w.place, w.Write, w.seq, views)
	}
	clear(a.writes)
	a.writes = a.writes[:0]
}
