package values

import (
	"slices"
	"sync"
	"time"
	"unsafe"
)

// Most of a large state is a list that most turns leave alone, or only add to. So a turn notes what such a list
// was in memory just after it was decoded. If it is still that when it is encoded, its stored bytes are used again.
//
// Equal memory means equal elements, because they are flat: they point only to texts and zones, which cannot change.
// Nor can another take the address of one of those, since the notes keep them all. Nothing here outlasts the turn,
// and nothing is assumed of the value that is encoded, so no alias, and no run that is discarded, can make it wrong.
const (
	minReused = 4 // elements
	maxReused = 8 // lists
)

// Reuse has the notes on one value. Nil has none.
type Reuse struct {
	lists  []notedList
	memory []byte // of all their elements
	texts  string
	zones  []*time.Location
	cargo  cargo // see carry.go
}

type notedList struct {
	*node
	count, at int    // where it begins in memory
	stored    []byte // its elements
}

var reuses = sync.Pool{New: func() any { return new(Reuse) }}

// Release ends the use of the notes.
func (r *Reuse) Release() {
	if r != nil {
		clear(r.lists)
		*r = Reuse{lists: r.lists[:0], memory: r.memory[:0]}
		reuses.Put(r)
	}
}

// isFlat reports whether all that is stored of a value lies in its own memory, in texts or in zones.
func (n *node) isFlat() bool {
	switch n.kind {
	case kindStruct:
		return n.kinds == nil && n.hollow == nil && !slices.ContainsFunc(n.fields, func(f field) bool { return !f.isFlat() })
	case kindArray:
		return n.elem.isFlat()
	}
	return n.kind <= kindDigits || n.kind == kindTime || n.kind == kindDropped
}

func (n *node) memoryOf(elements unsafe.Pointer, count int) []byte {
	return unsafe.Slice((*byte)(elements), uintptr(count)*n.elem.stride)
}

// maxNoted bounds what a turn takes for its notes, which no budget counts.
const maxNoted = 256 << 10

// noteList takes flat elements that have just been read, with the reader's own schema, from an offset.
func (d *decoder) noteList(n *node, elements unsafe.Pointer, count, from int) {
	if d.reuse == nil {
		d.reuse = reuses.Get().(*Reuse)
	}
	if r, memory := d.reuse, n.memoryOf(elements, count); len(r.lists) < maxReused && len(r.memory)+len(memory) <= maxNoted {
		r.lists, r.memory = append(r.lists, notedList{n, count, len(r.memory), d.b[from:d.at]}), append(r.memory, memory...)
		r.texts, r.zones = d.s, d.zones
	}
}

// prefix returns how many of a list's first elements are those of a noted one, and their stored bytes.
func (r *Reuse) prefix(n *node, list *sliceHeader) (int, []byte) {
	for _, l := range r.lists {
		if l.node != n || l.count > list.len {
			continue
		} else if now := n.memoryOf(list.data, l.count); string(now) == string(r.memory[l.at:][:len(now)]) {
			return l.count, l.stored
		}
	}
	return 0, nil
}
