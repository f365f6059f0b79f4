package journal

import (
	"bytes"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/disk"
)

const (
	// learnAfter is how many new ids an activation looks for in the store before it
	// starts to learn the old ones. Most never get that far.
	learnAfter = 4
	// learnRows are learned for each further one. That takes about as long as asking did.
	learnRows = 256

	firstFilterWords = 128     // of four ids each
	maxFilterWords   = 1 << 17 // so an actor's filters end at 700,000 ids, and 1.3 MiB
)

// seen takes over from [names] for a busy actor. It is a filter of the actor's ids
// that lives only as long as the activation, and says for certain when one is new.
//
// To read all the ids at once would hold the actor up. So it reads a few whenever the
// store has had to be asked, and answers only for the ids that sort before where it
// has got to.
type seen struct {
	asked int // how often the store was asked for an id that it lacked
	// The filter has every id that sorts before upTo, and every id that has been added
	// since it was made. If done, it has them all.
	filter filter
	upTo   string
	done   bool
}

func (s *seen) mayHave(id string) bool {
	return s == nil || !s.done && id >= s.upTo || s.filter.mayHave(id)
}

func (s *seen) add(id string) {
	if s != nil && s.filter.started() {
		s.filter.add(id)
	}
}

// learn is called when the store was asked for an id that proved to be new.
func (a *Actor) learn() error {
	if a.seen == nil {
		a.seen = new(seen)
	}
	s := a.seen
	if s.asked++; s.asked < learnAfter || s.done || s.filter.full {
		return nil
	}
	ids := a.all(kindReceipt)
	if !s.filter.started() {
		// These first: a row leaves unsaved only once the scan below would find it.
		s.filter.grow()
		for _, id := range a.s.unsavedNames(ids.Start) {
			s.filter.add(id)
		}
	}
	return a.s.checked(walk(a.s.DB, ids, func(it *disk.Iterator) error {
		ok := it.SeekGE(append(bytes.Clone(ids.Start), s.upTo...))
		for n := 0; ok && n < learnRows; ok, n = it.Next(), n+1 {
			s.filter.add(string(it.Key()[len(ids.Start):]))
		}
		if ok {
			s.upTo = string(it.Key()[len(ids.Start):])
		}
		s.done = !ok && it.Error() == nil
		return nil
	}))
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

// filter is a Bloom filter that grows, by layers of four times the size. An id has all
// its bits in one word of a layer, so a look costs one cache miss a layer.
type filter struct {
	layers [][]uint64
	room   int  // for ids in the last layer
	full   bool // it has given up, and may have any id
}

func (f *filter) started() bool { return len(f.layers) > 0 }

func (f *filter) grow() {
	words := firstFilterWords << (2 * len(f.layers))
	if words > maxFilterWords {
		*f = filter{full: true}
		return
	}
	f.layers, f.room = append(f.layers, make([]uint64, words)), 4*words
}

// place chooses an id's word, before it is cut to a layer's size, and its six bits.
func place(id string) (word, mask uint64) {
	h := xxhash.Sum64String(id)
	for range 6 {
		mask |= 1 << (h % 64)
		h >>= 6
	}
	return h, mask
}

func (f *filter) add(id string) {
	if f.room == 0 && !f.full {
		f.grow()
	}
	if !f.full {
		word, mask := place(id)
		last := f.layers[len(f.layers)-1]
		last[word&uint64(len(last)-1)] |= mask
		f.room--
	}
}

func (f *filter) mayHave(id string) bool {
	word, mask := place(id)
	for _, layer := range f.layers {
		if layer[word&uint64(len(layer)-1)]&mask == mask {
			return true
		}
	}
	return f.full
}

func (s *seen) bytes() (n int) {
	if s == nil {
		return 0
	}
	for _, layer := range s.filter.layers {
		n += 8 * len(layer)
	}
	return n + len(s.upTo) + 80
}
