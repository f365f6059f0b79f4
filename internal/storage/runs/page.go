package runs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"unsafe"

	"github.com/klauspost/compress/s2"
)

// A file is a row of pages, and this is part of the disk format:
//
//	file    = section* root
//	section = (large value | block)* filter index
//	page    = bytes, compressed:1, checksum:4
//
// The root has an entry for each section's index, and that has one for each block.
const trailerSize = 5

// An extent is where a page lies in its file, with its trailer.
type extent struct {
	offset int64
	size   int
}

func (e extent) end() int64 { return e.offset + int64(e.size) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum also covers where the page belongs. A sound filter from any other place would call ids new that are not.
func (f *file) checksum(offset int64, b []byte) uint32 {
	const odd = 0x9e3779b97f4a7c15
	return crc32.Update(uint32(((f.seed+f.number)*odd+uint64(offset))*odd>>32), castagnoli, b)
}

// unseal checks a page as it was read, and returns its bytes. Those are part of raw or, if it is compressed, of *room.
func (f *file) unseal(offset int64, raw []byte, room *[]byte) (data []byte, err error) {
	end := len(raw) - trailerSize
	if f.checksum(offset, raw[:end+1]) != binary.LittleEndian.Uint32(raw[end+1:]) {
		return nil, f.damaged(fmt.Errorf("the page at byte %d fails its checksum", offset))
	}
	if raw[end] == 0 {
		return raw[:end], nil
	}
	if *room, err = s2.Decode((*room)[:cap(*room)], raw[:end]); err != nil {
		return nil, f.damaged(err)
	}
	return *room, nil
}

// A page is one that has been read and checked. Its bytes never change.
type page struct {
	data []byte
	used atomic.Bool // since the cache last passed it

	// Of a root or an index.
	prefix  []byte   // of all the entries' keys, as a busy actor's address is
	heads   []uint64 // what follows that in each, so that most of a search stays within a few cache lines
	entries []entry
	below   []slots
}

// An entry of a root or an index is written as: key offset size filter.
type entry struct {
	extent
	keyAt, keyEnd uint32 // of the last key under it, in data
	filterSize    int    // of the page before, in a root
}

func (e entry) filter() extent { return extent{e.offset - int64(e.filterSize), e.filterSize} }

// slots hold an entry's pages while they are cached.
type slots struct{ page, filter slot }

func appendEntry(b, last []byte, at extent, filterSize int) []byte {
	return appendNumbers(appendKey(b, last), uint64(at.offset), uint64(at.size), uint64(filterSize))
}

func plainPage(data []byte) *page { return &page{data: data} }

func indexPage(data []byte) *page {
	p, count := &page{data: data}, 0
	for d := (decoder{rest: data}); len(d.rest) > 0; count++ {
		_, _, _, _ = d.key(), d.number(), d.number(), d.number()
	}
	p.entries, p.heads = make([]entry, 0, count), make([]uint64, 0, count)
	for d := (decoder{rest: data}); len(d.rest) > 0; {
		key := d.key()
		end := len(data) - len(d.rest)
		p.entries = append(p.entries, entry{extent{int64(d.number()), int(d.number())}, uint32(end - len(key)), uint32(end), int(d.number())})
	}
	p.prefix = p.key(0)[:sharedPrefix(p.key(0), p.key(len(p.entries)-1))]
	for i := range p.entries {
		p.heads = append(p.heads, headOf(p.key(i)[len(p.prefix):]))
	}
	p.below = make([]slots, len(p.entries))
	return p
}

func (p *page) bytes() int64 {
	const perEntry = 8 + unsafe.Sizeof(entry{}) + unsafe.Sizeof(slots{})
	return int64(int(unsafe.Sizeof(*p)) + cap(p.data) + cap(p.entries)*int(perEntry))
}

func headOf(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func (p *page) key(i int) []byte { return p.data[p.entries[i].keyAt:p.entries[i].keyEnd] }

// find is the index of the first entry whose last key is at least that one.
func (p *page) find(key []byte) int {
	s := p.search(key)
	for !s.done() {
		s.step(key)
	}
	return s.low
}

// A search is [page.find], a step at a time. The entry is one from low to high.
type search struct {
	page      *page
	head      uint64
	low, high int
}

func (p *page) search(key []byte) search {
	rest, shares := bytes.CutPrefix(key, p.prefix)
	if !shares && bytes.Compare(key, p.prefix) < 0 {
		return search{page: p}
	} else if !shares {
		return search{page: p, low: len(p.heads), high: len(p.heads)}
	}
	return search{p, headOf(rest), 0, len(p.heads)}
}

func (s *search) done() bool { return s.low >= s.high }

// warm reads what the next step will.
func (s *search) warm() byte {
	if i := (s.low + s.high) / 2; s.page.heads[i] == s.head {
		return s.page.data[s.page.entries[i].keyAt]
	}
	return 0
}

func (s *search) step(key []byte) {
	p, i := s.page, (s.low+s.high)/2
	if p.heads[i] < s.head || p.heads[i] == s.head && bytes.Compare(p.key(i), key) < 0 {
		s.low = i + 1
	} else {
		s.high = i
	}
}
