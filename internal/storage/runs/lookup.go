package runs

import (
	"bytes"
	"slices"
	"sync"
)

// A probe is the look for a key in one run.
type probe struct {
	file    *file
	section search // of its root
	filter  *page  // nil if that is not cached
}

// get takes each step for all runs before the next, since a step is mostly a cache miss, and the processor can
// have many under way. It says that a key is absent only on the word of pages that have passed their checksums.
func (st stack) get(key []byte, wait func()) ([]byte, Presence, error) {
	probes, unread := st.probes(make([]probe, 0, 24), key, wait)
	findSections(probes, key)
	hash := keyHash{key: key}
	warmFilters(probes, &hash)
	for i := range probes {
		p := &probes[i]
		root, section := p.section.page, p.section.low
		if p.filter == nil || !p.filter.used.Load() {
			if p.filter == nil {
				wait()
			}
			var err error
			if p.filter, err = p.file.filter(root, section); err != nil {
				return nil, Absent, err
			}
		}
		if mayHave(p.filter.data, hash.under(p.file.seed)) {
			wait()
			if value, is, err := p.file.get(root, section, key); is != Absent || err != nil {
				return value, is, err
			}
		}
	}
	return nil, Absent, unread
}

// probes appends one for each run that has a piece for the key, from the newest on. The error is of the run below those.
func (st stack) probes(probes []probe, key []byte, wait func()) ([]probe, error) {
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
			return probes, err
		}
		probes = append(probes, probe{file: f, section: root.search(key)})
	}
	return probes, nil
}

// findSections takes all searches to their ends. Nobody needs the result, which keeps the reads that warm the cache.
//
//go:noinline
func findSections(probes []probe, key []byte) (sum byte) {
	for open := true; open; {
		open = false
		for i := range probes {
			if s := &probes[i].section; !s.done() {
				sum += s.warm()
			}
		}
		for i := range probes {
			if s := &probes[i].section; !s.done() {
				s.step(key)
				open = true
			}
		}
	}
	return sum
}

// warmFilters finds those that are cached, and reads the key's line in each.
//
//go:noinline
func warmFilters(probes []probe, hash *keyHash) (sum byte) {
	for i := range probes {
		p := &probes[i]
		p.filter = p.section.page.below[p.section.low].filter.Load()
	}
	for i := range probes {
		if p := &probes[i]; p.filter != nil {
			sum += lineOf(p.filter.data, hash.under(p.file.seed))[0]
		}
	}
	return sum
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
