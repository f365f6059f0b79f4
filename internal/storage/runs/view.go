package runs

import (
	"iter"
	"sync/atomic"
)

// View is the runs at one moment. It never changes, and its files stay until it is released.
type View struct {
	kinds   [kinds]stack
	beneath bool
	cuts    int           // how many spans have been deleted since the store was opened
	commits [kinds]uint32 // and how many files of new rows each kind has been given
	debt    int
	users   atomic.Int64
}

// View returns the latest, which the caller releases.
func (s *Store) View() *View {
	for {
		v := s.current.Load()
		if n := v.users.Load(); n > 0 && v.users.CompareAndSwap(n, n+1) {
			return v
		}
	}
}

// Latest reports whether no other view has followed this one.
func (s *Store) Latest(v *View) bool { return s.current.Load() == v }

// Share returns the view, which must then be released once more.
func (v *View) Share() *View {
	v.users.Add(1)
	return v
}

// With returns a view of its own, which has a change that the store never will. The writers' files go with it.
func (v *View) With(c Change) *View {
	changed := v.clone()
	changed.apply(c)
	changed.open()
	return changed
}

// open gives a new view its files, and its first use.
func (v *View) open() {
	for p := range v.pieces() {
		p.file.users.Add(1)
	}
	v.users.Store(1)
}

// Release ends one use of the view.
func (v *View) Release() {
	if v.users.Add(-1) > 0 {
		return
	}
	for p := range v.pieces() {
		if p.file.users.Add(-1) == 0 {
			p.file.remove()
		}
	}
}

// Beneath reports whether there may be older rows outside the runs: see [Open].
func (v *View) Beneath() bool { return v.beneath }

// Presence is what the runs know of a key.
type Presence byte

// A deleted key hides the row beneath, and an absent one does not.
const (
	Absent Presence = iota
	Deleted
	Present
)

// Get returns a row's value, which the caller may keep but not change.
func (v *View) Get(key []byte) ([]byte, Presence, error) { return v.GetAfter(atOnce, key) }

func atOnce() {}

// GetAfter is Get, and calls wait before each read of a file. So it does not if the cached filters rule the key out.
func (v *View) GetAfter(wait func(), key []byte) ([]byte, Presence, error) {
	return v.kinds[kindOf(key)].get(key, wait)
}

// Files gives the size of each file, by its name.
func (v *View) Files() map[string]int64 {
	sizes := map[string]int64{}
	for p := range v.pieces() {
		sizes[p.file.name()] = p.file.size
	}
	return sizes
}

// Size is the sum of those.
func (v *View) Size() (bytes int64) {
	for f := range v.placements() {
		bytes += f.size
	}
	return bytes
}

// SizeOf is about how much of that lies in a span. It may read the files at the span's ends.
func (v *View) SizeOf(s Span) (bytes int64) {
	for kind, end := s.kinds(); kind < end; kind++ {
		for _, p := range v.kinds[kind].overlapping(s) {
			for _, part := range p.file.part(p.within(s)) {
				bytes += part.bytes
			}
		}
	}
	return bytes
}

// Depth is the most runs that any kind has.
func (v *View) Depth() (runs int) {
	for kind := range v.kinds {
		runs = max(runs, len(v.kinds[kind]))
	}
	return runs
}

func (v *View) pieces() iter.Seq2[*piece, *run] {
	return func(yield func(*piece, *run) bool) {
		for kind := range v.kinds {
			for _, r := range v.kinds[kind] {
				for _, p := range r.pieces {
					if !yield(p, r) {
						return
					}
				}
			}
		}
	}
}

// clone gives a view to edit, which holds no file until it is installed.
func (v *View) clone() *View {
	return &View{kinds: v.kinds, beneath: v.beneath, cuts: v.cuts, commits: v.commits}
}

func (v *View) cut(span Span) {
	v.cuts++
	for kind, end := span.kinds(); kind < end; kind++ {
		v.kinds[kind] = v.kinds[kind].edited(func(r *run) *run { return r.without(span) })
	}
}
