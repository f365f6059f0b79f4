package runs

import (
	"bytes"
	"slices"
	"sync"
	"time"
)

// A section is the part of a run that may have a key.
type section struct {
	file  *file
	root  *page
	index int
}

func (s section) filterIsCached() bool { return s.root.below[s.index].filter.Load() != nil }

// deviceRead is longer than a read from the kernel's cache takes, and shorter than one from a device.
const deviceRead = 40 * time.Microsecond

// get finds each run's filter before it looks in any, so that the processor can fetch several at once.
// It says that a key is absent only on the word of pages that have passed their checksums.
func (st stack) get(key []byte, wait func()) ([]byte, Presence, error) {
	sections, unread := st.sections(make([]section, 0, 16), key, wait)
	hash, prefetched := keyHash{key: key}, false
	warmFilters(sections, &hash)
	for i, s := range sections {
		var began time.Time
		if !s.filterIsCached() {
			wait()
			began = time.Now()
		}
		filter, err := s.file.filter(s.root, s.index)
		if err != nil {
			return nil, Absent, err
		}
		if mayHave(filter.data, hash.under(s.file.seed)) {
			wait()
			if value, is, err := s.file.get(s.root, s.index, key); is != Absent || err != nil {
				return value, is, err
			}
		} else if !prefetched && !began.IsZero() && time.Since(began) > deviceRead {
			prefetchFilters(sections[i+1:])
			prefetched = true
		}
	}
	return nil, Absent, unread
}

// warmFilters reads what a look in each cached filter will, in loops so tight that the cache misses overlap.
//
//go:noinline
func warmFilters(sections []section, hash *keyHash) (sum byte) {
	if len(sections) < 2 {
		return 0
	}
	filters, key := make([]*page, 0, 16), hash.under(sections[0].file.seed)
	for _, s := range sections {
		if p := s.root.below[s.index].filter.Load(); p != nil {
			filters = append(filters, p)
		}
	}
	for _, p := range filters {
		sum += lineOf(p.data, key)[0]
	}
	return sum
}

// sections appends them from the newest run on. The error is of the run below those.
func (st stack) sections(sections []section, key []byte, wait func()) ([]section, error) {
	for _, r := range slices.Backward(st) {
		i := r.find(key)
		if i == len(r.pieces) || bytes.Compare(r.pieces[i].Start, key) > 0 {
			continue
		}
		f := r.pieces[i].file
		if f.rootPage.Load() == nil {
			wait()
		}
		root, err := f.root()
		if err != nil {
			return sections, err
		}
		sections = append(sections, section{f, root, root.find(key)})
	}
	return sections, nil
}

// prefetchFilters has the device read them side by side. A new id of an old actor needs every one.
// A row of [Config.Mutable] is usually there, and the look for it ends at the first run that has it.
func prefetchFilters(sections []section) {
	for _, s := range sections {
		if !s.filterIsCached() && !s.file.store.cfg.mutable(kindOf(s.file.bounds.Start)) {
			s.file.prefetch(s.root.entries[s.index].filter())
		}
	}
}

// spareBlocks are for lookups, and never hold a large value.
var spareBlocks = sync.Pool{New: func() any { return new(pageBuffer) }}

// get looks for a key in the section that may have it. Whoever reads one row seldom wants its neighbours,
// so the block stays out of the cache, where it would take the place of filters.
func (f *file) get(root *page, section int, key []byte) ([]byte, Presence, error) {
	index, err := f.cached(&root.below[section].page, root.entries[section].extent, indexPage)
	if err != nil {
		return nil, Absent, err
	}
	buffer := spareBlocks.Get().(*pageBuffer)
	defer spareBlocks.Put(buffer)
	block, err := f.readInto(buffer, index.entries[index.find(key)].extent)
	switch form, stored, found := findRow(block, key); {
	case !found:
		return nil, Absent, err
	case form == formDeleted:
		return nil, Deleted, nil
	case form == formLarge:
		value, err := f.read(largeExtent(stored))
		return value, Present, err
	default:
		return bytes.Clone(stored), Present, nil
	}
}

// findRow puts no key together. A row that shares more with the one before than the key does still comes before the key.
func findRow(block, key []byte) (form uint64, stored []byte, found bool) {
	for matched := 0; len(block) > 0; {
		var r storedRow
		if block = r.cut(block); r.shared > matched {
			continue
		}
		n := sharedPrefix(r.rest, key[r.shared:])
		if matched = r.shared + n; matched == len(key) || n < len(r.rest) && r.rest[n] > key[matched] {
			return r.form, r.stored, n == len(r.rest)
		}
	}
	return 0, nil, false
}

// storedRow is a row as a block has it.
type storedRow struct {
	shared       int
	rest, stored []byte
	form         uint64
}

// cut reads the first of some rows, which have passed their checksum, and returns the others.
func (r *storedRow) cut(rows []byte) []byte {
	shared, length, value, at := uint64(rows[0]), uint64(rows[1]), uint64(rows[2]), uint64(3)
	switch {
	case shared|length|value < 0x80:
	case shared|length|uint64(rows[3]) < 0x80:
		value, at = value&0x7f|uint64(rows[3])<<7, 4
	default:
		d := decoder{rest: rows}
		shared, length, value = d.number(), d.number(), d.number()
		at = uint64(len(rows) - len(d.rest))
	}
	keyEnd, end := at+length, at+length+value/forms
	r.shared, r.rest, r.stored, r.form = int(shared), rows[at:keyEnd], rows[keyEnd:end:end], value%forms
	return rows[end:]
}

func largeExtent(stored []byte) extent {
	d := decoder{rest: stored}
	return extent{int64(d.number()), int(d.number())}
}
