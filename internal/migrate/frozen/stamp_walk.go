package frozen

import (
	"fmt"
	"reflect"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// visitor is given a part of a value, which it may only read, with its shape and the innermost field that it is or lies in.
// A field that is embedded through a nil pointer is the zero Value. It reports whether to go on into the part.
type visitor func(*slot, *shape, reflect.Value) bool

// walk visits the fields of a value at every depth. If elements is set, it also visits what pointers, lists and maps hold.
func (d described) walk(v reflect.Value, shared sharing, elements bool, visit visitor) {
	w := newWalker(shared, elements)
	w.visit = visit
	w.within(&slot{}, d.shape, v, maxSteps)
}

type walker struct {
	visit    visitor
	shared   sharing
	elements bool
	open     map[unsafe.Pointer]bool // the pointers that it is following, so that a cycle ends
	budget   int
	at       []string // unless it is nil, the names, indexes and keys that lead to the part that it is in
}

func newWalker(shared sharing, elements bool) *walker {
	return &walker{shared: shared, elements: elements, open: map[unsafe.Pointer]bool{}, budget: limits.Output}
}

// enter and leave keep [walker.at].
func enter[Step any](w *walker, step Step) {
	if w.at != nil {
		w.at = append(w.at, fmt.Sprint(step))
	}
}

func leave(w *walker) {
	if w.at != nil {
		w.at = w.at[:len(w.at)-1]
	}
}

func (w *walker) within(in *slot, s *shape, v reflect.Value, steps int) {
	element := func(v reflect.Value) {
		if !w.elements || w.visit(in, s.elem, v) {
			w.within(in, s.elem, v, steps-1)
		}
	}
	switch w.budget--; {
	case w.budget < 0 || steps == 0 || w.shared.has(v) || !w.elements && s.elem != nil && s.elem.kind < kindPointer:
	case s.kind == kindPointer && !v.IsNil() && !guarded(v.Type()) && !w.open[v.UnsafePointer()]:
		w.open[v.UnsafePointer()] = true
		defer delete(w.open, v.UnsafePointer())
		element(v.Elem())
	case s.kind == kindList:
		for i := range v.Len() {
			enter(w, i)
			element(v.Index(i))
			leave(w)
		}
	case s.kind == kindMap:
		for entry := v.MapRange(); entry.Next(); {
			enter(w, entry.Key())
			element(entry.Value())
			leave(w)
		}
	case s.kind == kindStruct:
		for _, f := range s.fields {
			if w.isEmbeddedInShared(f, v) {
				continue
			} else if value, _ := v.FieldByIndexErr(f.index); w.visit(f, f.shape, value) && value.IsValid() {
				enter(w, f.name)
				w.within(f, f.shape, value, steps-1)
				leave(w)
			}
		}
	}
}

// isEmbeddedInShared reports whether a field of a struct is reached through a shared pointer. A shape has no part for one that is embedded.
func (w *walker) isEmbeddedInShared(f *slot, v reflect.Value) bool {
	for n := 1; f.embedded && n < len(f.index); n++ {
		if outer, _ := v.FieldByIndexErr(f.index[:n]); w.shared.has(outer) {
			return true
		}
	}
	return false
}
