package journal

const (
	// A range is read after so many of an activation's new ids that were in none. Most
	// activations never get that far, and the rest spend on it about what those searches cost.
	learnEvery = 8
	// When a new range can only push another out, it is seldom worth the read.
	learnEveryWhenFull = 128

	// A read goes this far each way from its id, since the actor's turns wait meanwhile.
	learnRows, learnBytes = 1024, 512 << 10
	// learnedBytes is at least what one read adds to the filter, unless many ids are unsaved.
	learnedBytes = 8 << 10

	defaultFilterBudget = 1 << 20
)

func (s *Session) filterBudget() int64 {
	if s.FilterBudget == nil {
		return defaultFilterBudget
	}
	return s.FilterBudget()
}

// missed is called when the store had to be asked for an id that proved to be new, because no range covers it.
func (a *Actor) missed(id string) error {
	budget, every := a.s.filterBudget(), learnEvery
	if a.s.ids.bytes.Load()+learnedBytes > budget {
		every = learnEveryWhenFull
	}
	if a.misses++; int(a.misses) < every {
		return nil
	}
	a.misses = 0
	err := a.learn(id)
	a.s.ids.trim(budget)
	return a.s.checked(err)
}

// learn gives the filter the ids around one that no range covers.
//
// They make two ranges, which meet at the next greater id in the store. So if ids count
// up, the lower ends in free space for them, whatever other sources' ids lie beyond.
func (a *Actor) learn(id string) error {
	s := a.s
	gap := s.ids.gap(a.address, id)
	// These first: a row leaves unsaved only once a read of the store would find it.
	unsaved := a.unsaved.names(kindReceipt)

	lower, upper := gap, gap
	var below, above idSet
	err := a.walkIDs(gap, func(ids *idIterator) {
		if ids.seek(id, upwards) {
			upper.start = string(ids.id())
			lower.end = upper.start
			if beyond := above.read(ids); beyond != "" {
				upper.end = beyond
			}
		}
		if ids.seek(id, downwards) {
			if beyond := below.read(ids); beyond != "" {
				lower.start = beyond + "\x00"
			}
		}
	})
	if err != nil {
		return err
	}
	keep := func(bounds idBounds, ids *idSet) {
		for _, id := range unsaved {
			if bounds.contains(id) {
				ids.add([]byte(id))
			}
		}
		s.ids.insert(newIDRange(a.address, bounds, ids))
	}
	if len(above.hashes) > 0 {
		keep(upper, &above)
	}
	keep(lower, &below)
	return nil
}

// read takes the iterator's id, and those that follow. If it stops before they end, it
// returns the first that it left out.
func (s *idSet) read(ids *idIterator) (beyond string) {
	for ok, size := true, 0; ok; ok = ids.next() {
		if len(s.hashes) >= learnRows || size >= learnBytes {
			return string(ids.id())
		}
		s.add(ids.id())
		size += ids.receiptSize()
	}
	return ""
}
