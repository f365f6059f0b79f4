package memtable

// lookaheadWrites is about how many cache misses a processor can have under way.
const lookaheadWrites = 24

// A lookahead applies writes a few at a time. One alone waits for memory up to three times: for its slot, its row's
// ref and the version that it replaces. Here a tight loop first reads each of those for all, so the waits overlap.
type lookahead struct {
	writes []aheadWrite
	sum    uint32 // keeps the compiler from dropping those reads
}

type aheadWrite struct {
	Write
	stripe    *stripe
	kind      byte
	hash, seq uint32
}

func (a *lookahead) add(s *stripe, kind byte, w Write, seq uint32, views []uint32) {
	a.writes = append(a.writes, aheadWrite{w, s, kind, hashOf(w.Key), seq})
	if len(a.writes) == lookaheadWrites {
		a.apply(views)
	}
}

func (a *lookahead) apply(views []uint32) {
	a.warm()
	for i := range a.writes {
		w := &a.writes[i]
		w.stripe.write(w.kind, w.Write, w.hash, w.seq, views)
	}
	clear(a.writes)
	a.writes = a.writes[:0]
}

func (a *lookahead) warm() {
	var sum uint32
	for i := range a.writes {
		w := &a.writes[i]
		if slots := w.stripe.hashed.table(); slots != nil {
			sum += uint32(slots[homeOf(w.hash, slots)])
		}
	}
	if variant == "1" {
		for i := range a.writes {
			w := &a.writes[i]
			sum += w.stripe.warm(versionHeader + len(w.Key) + len(w.Value))
		}
	}
	type replaced struct {
		rows *partRows
		id   rowID
	}
	olds := make([]replaced, 0, lookaheadWrites)
	for i := range a.writes {
		w := &a.writes[i]
		for id := range w.stripe.hashed.candidates(w.hash) {
			if rows := w.stripe.part(w.kind); rows != nil && int(id) < len(rows.latest) {
				olds = append(olds, replaced{rows, id})
			}
			break
		}
	}
	for _, old := range olds {
		sum += uint32(old.rows.latest[old.id])
	}
	for _, old := range olds {
		sum += old.rows.version(old.id).warm()
	}
	a.sum = sum
}
