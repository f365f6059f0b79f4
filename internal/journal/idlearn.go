package journal

import (
	"strings"

	"github.com/keelhaul/keelhaul/internal/disk"
)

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
	if a.misses++; a.misses < every {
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
	gap, rows := s.ids.gap(a.address, id), a.all(kindReceipt)
	prefix := len(rows.Start)
	// These first: a row leaves unsaved only once a read of the store would find it.
	unsaved := s.unsavedNames(rows.Start)

	rows.Start = a.key(kindReceipt, nil, []byte(gap.start))
	if gap.end != "" {
		rows.End = a.key(kindReceipt, nil, []byte(gap.end))
	}
	lower, upper := gap, gap
	var below, above idSet
	err := s.walk(rows, func(it *disk.Iterator) error {
		at := a.key(kindReceipt, nil, []byte(id))
		if it.SeekGE(at) {
			upper.start = string(it.Key()[prefix:])
			lower.end = upper.start
			if beyond := above.read(it, prefix, it.Next); beyond != "" {
				upper.end = beyond
			}
		}
		if it.Error() != nil { // which the next seek would clear
			return it.Error()
		}
		if it.SeekGE(at); it.Error() == nil && it.Prev() {
			if beyond := below.read(it, prefix, it.Prev); beyond != "" {
				lower.start = beyond + "\x00"
			}
		}
		return nil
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

// read takes the iterator's id, and those that step leads to. If it stops before
// they end, it returns the first that it left out. Ids begin after prefix in the keys.
func (s *idSet) read(it *disk.Iterator, prefix int, step func() bool) (beyond string) {
	for ok, size := true, 0; ok; ok = step() {
		if len(s.hashes) >= learnRows || size >= learnBytes {
			return string(it.Key()[prefix:])
		}
		s.add(it.Key()[prefix:])
		receipt, _ := it.Value() // only its size matters here
		size += len(receipt)
	}
	return ""
}

// unsavedNames lists what follows prefix in the keys of the rows that are on their way to the disk.
func (s *Session) unsavedNames(prefix []byte) (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range s.unsaved {
		if name, ok := strings.CutPrefix(key, string(prefix)); ok {
			names = append(names, name)
		}
	}
	return names
}
