package schema

import (
	"fmt"
	"reflect"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/limits"
)

// visitor is given a part of a value, which it may only read, with its shape and the innermost field that it is or lies in.
// A field that is embedded through a nil pointer is the zero Value. It reports whether to go on into the part.
type visitor func(*slot, *shape, reflect.Value) bool

// walk visits the fields of a value at every depth, and what pointers, lists and maps hold.
func (d described) walk(v reflect.Value, shared sharing, visit visitor) {
	w := newWalker(shared, true)
	w.visit = visit
	w.within(&slot{}, d.shape, v, maxSteps)
}

// survey is [described.walk] for a visitor that learns nothing from meeting a part again. Unless elements is set, it visits only fields.
// It reports whether it has met them all.
func (d described) survey(v reflect.Value, shared sharing, elements bool, visit visitor) (whole bool) {
	w := newWalker(shared, elements)
	w.visit, w.followed = visit, map[followed]bool{}
	w.within(&slot{}, d.shape, v, maxSteps)
	return !w.cut
}

type walker struct {
	visit    visitor
	shared   sharing
	elements bool
	open     map[unsafe.Pointer]bool // the pointers that it is following, so that a cycle ends
	followed map[followed]bool       // unless it is nil, those that it need not follow again: a graph has far more paths than parts
	budget   int
	cut      bool     // it has left something out, for want of budget or of steps
	at       []string // unless it is nil, the names, indexes and keys that lead to the part that it is in
}

// followed is a pointer, with all that a visitor is told of it.
type followed struct {
	pointer unsafe.Pointer
	in      *slot
	shape   *shape
}

// firstTime notes only a pointer to other parts beneath methods. What encoding/json reads or writes by itself is as large as its paths are many.
func (w *walker) firstTime(in *slot, s *shape, v reflect.Value) bool {
	if w.followed == nil || !s.code || s.elem.kind < kindPointer {
		return true
	}
	key := followed{v.UnsafePointer(), in, s}
	first := !w.followed[key]
	w.followed[key] = true
	return first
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
	case w.budget < 0 || steps == 0:
		w.cut = true
	case w.shared.has(v) || !w.elements && s.elem != nil && s.elem.kind < kindPointer:
	case s.kind == kindPointer && !v.IsNil() && !guarded(v.Type()) && !w.open[v.UnsafePointer()] && w.firstTime(in, s, v):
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
