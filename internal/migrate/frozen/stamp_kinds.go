package frozen

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"reflect"
)

// A shape is made from static types, so it says nothing of what an interface holds. But JSON methods around one are the usual form of a union.
// So from cluster version 10 the stamp lists each kind, or struct that is held so, for which rule 3, 4 or 5 of the [rules] has something to keep.
// Each has five parts, and each of those comes after its length (uvarint):
//
//	its name in Go | its shape | the fields that point to a zero somewhere, as in stamp_unset.go | the names of its omitted zeros, as in stamp_zeronames.go | the fields with an omitted nil
//
// A reader holds to that the struct of the same name in what it has read. So an unchanged program is never stopped, and a kind that is renamed is not checked.

// kindEntry is one kind in that list.
type kindEntry struct{ name, shape, pointsToZero, zeroNames, nils []byte }

func (e *kindEntry) parts() []*[]byte {
	return []*[]byte{&e.name, &e.shape, &e.pointsToZero, &e.zeroNames, &e.nils}
}

func parseKinds(list []byte) (entries []kindEntry, _ error) {
	for len(list) > 0 {
		var e kindEntry
		for _, part := range e.parts() {
			length, size := binary.Uvarint(list)
			if size <= 0 || length > uint64(len(list)-size) {
				return nil, errBadStamp
			}
			*part, list = list[size:][:length], list[size:][length:]
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// kindNotes is what a walk has found in the values of one kind.
type kindNotes struct {
	described
	pointsToZero, omittedZeros, nils map[*slot]bool
	placesOfNils                     map[string]*slot // empty unless the walk keeps places
}

// kindsIn returns those of a value, at any depth.
func (d described) kindsIn(v reflect.Value, shared sharing) map[reflect.Type]*kindNotes {
	return d.walkKinds(v, newWalker(shared, true))
}

func (d described) walkKinds(v reflect.Value, w *walker) map[reflect.Type]*kindNotes {
	var (
		kinds = map[reflect.Type]*kindNotes{}
		in    *kindNotes // the innermost that the walk is in
		depth int
	)
	w.visit = func(f *slot, s *shape, v reflect.Value) bool {
		if f.cache || !v.IsValid() {
			return false
		} else if in != nil && s == f.shape { // it is the field, and no element of that
			in.note(f, v, w.at)
		}
		if s.kind == kindAny && (s.code || depth > 0) && !v.IsNil() && depth < maxSteps {
			outer, held := in, v.Elem()
			if held.Kind() == reflect.Pointer && (held.IsNil() || guarded(held.Type()) || w.shared.has(held) || w.open[held.UnsafePointer()]) {
				return false
			} else if held.Kind() == reflect.Pointer {
				w.open[held.UnsafePointer()] = true
				defer delete(w.open, held.UnsafePointer())
				held = held.Elem()
			}
			if kinds[held.Type()] == nil {
				kinds[held.Type()] = &kindNotes{shapeOf(held.Type()), map[*slot]bool{}, map[*slot]bool{}, map[*slot]bool{}, map[string]*slot{}}
			}
			in, depth = kinds[held.Type()], depth+1
			enter(w, f.name)
			w.within(&slot{}, in.shape, held, maxSteps)
			leave(w)
			in, depth = outer, depth-1
		}
		return true
	}
	w.within(&slot{}, d.shape, v, maxSteps)
	return kinds
}

func (k *kindNotes) note(f *slot, v reflect.Value, at []string) {
	if f.kind == kindPointer && f.omits && !f.hidden && v.IsNil() {
		if k.nils[f] = true; at != nil {
			k.placesOfNils[fmt.Sprintf("%q", append(at, f.name))] = f
		}
	}
	if f.kind == kindPointer && !v.IsNil() && f.elem.kind < kindPointer && v.Elem().IsZero() {
		k.pointsToZero[f] = true
	} else if f.omitsNamedZero() && v.IsZero() {
		maps.Copy(k.omittedZeros, f.zerosWithin())
	}
}

// checkKinds reports a listed kind that a value which has been read would not keep.
func (d described) checkKinds(list []byte, v reflect.Value, shared sharing) error {
	if len(list) == 0 {
		return nil
	}
	entries, err := parseKinds(list)
	if err != nil {
		return err
	}
	kinds := d.kindsIn(v, shared)
	for _, e := range entries {
		var misfit error
		for t, k := range kinds {
			if t.String() != string(e.name) {
				continue
			} else if misfit = k.checkKind(e); misfit == nil {
				break // two types may have one name
			}
		}
		if misfit != nil {
			return misfit
		}
	}
	return nil
}

func (d described) checkKind(e kindEntry) error {
	writer, err := stamp{shape: e.shape}.writer(d)
	if err != nil || writer == nil {
		return errBadStamp
	}
	listed, err := listedIn(e.pointsToZero, writer)
	nils, badNils := listedIn(e.nils, writer)
	eachPair(writer, d.shape, func(p pair) {
		if listed[p.was] && p.is != nil && p.is == namesake(p.was, p.writer, p.reader) && p.is.omits && p.was.mayBeOptional(p.is) {
			err = &UnknownField{Name: p.was.name, In: d.typ, because: fmt.Sprintf(omitsExplicitZero, p.was.name)}
		} else if nils[p.was] && p.is != nil && p.is == namesake(p.was, p.writer, p.reader) && !p.is.embedded && p.is.takesUnsetForZero(p.was) && !p.reader.keepsUnset(p.was, p.writer) {
			err = &UnknownField{Name: p.was.name, In: d.typ, because: fmt.Sprintf(readsNilAsZero, p.was.name)}
		}
	})
	return cmp.Or(err, badNils, checkZeroNames(e.zeroNames, writer, d.shape))
}
