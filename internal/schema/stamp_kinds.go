package schema

import (
	"encoding/binary"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// A shape is made from static types, so it says nothing of what an interface holds. But JSON methods around one are the usual form of a union.
// So from cluster version 10 the stamp lists each kind, or struct that is held so, for which rule 4 or 5 of the [rules] has something to keep.
// Each has four parts, and each of those comes after its length (uvarint):
//
//	its name in Go | its shape | the fields that point to a zero somewhere, as in stamp_unset.go | the names of its omitted zeros, as in stamp_zeronames.go
//
// A reader holds to that the struct of the same name in what it has read. So an unchanged program is never stopped, and a kind that is renamed is not checked.

// kindNotes is what a walk has found in the values of one kind.
type kindNotes struct {
	described
	pointsToZero, omittedZeros map[*slot]bool
}

func (s *shape) isUnion() bool { return s.kind == kindAny && s.code }

// kindsIn returns those of a value, at any depth.
func (d described) kindsIn(v reflect.Value, shared sharing) map[reflect.Type]*kindNotes {
	var (
		kinds = map[reflect.Type]*kindNotes{}
		in    *kindNotes // the innermost that the walk is in
		depth int
		w     = newWalker(shared, true)
	)
	w.visit = func(f *slot, s *shape, v reflect.Value) bool {
		if f.cache || !v.IsValid() {
			return false
		} else if in != nil && s == f.shape { // it is the field, and no element of that
			in.note(f, v)
		}
		if s.kind == kindAny && (s.code || depth > 0) && !v.IsNil() && depth < maxSteps {
			outer, held := in, v.Elem()
			if held.Kind() == reflect.Pointer && (held.IsNil() || guarded(held.Type()) || shared.has(held) || w.open[held.UnsafePointer()]) {
				return false
			} else if held.Kind() == reflect.Pointer {
				w.open[held.UnsafePointer()] = true
				defer delete(w.open, held.UnsafePointer())
				held = held.Elem()
			}
			if kinds[held.Type()] == nil {
				kinds[held.Type()] = &kindNotes{shapeOf(held.Type()), map[*slot]bool{}, map[*slot]bool{}}
			}
			in, depth = kinds[held.Type()], depth+1
			w.within(&slot{}, in.shape, held, maxSteps)
			in, depth = outer, depth-1
		}
		return true
	}
	w.within(&slot{}, d.shape, v, maxSteps)
	return kinds
}

func (k *kindNotes) note(f *slot, v reflect.Value) {
	if f.kind == kindPointer && !v.IsNil() && f.elem.kind < kindPointer && v.Elem().IsZero() {
		k.pointsToZero[f] = true
	} else if f.omitsNamedZero() && v.IsZero() {
		maps.Copy(k.omittedZeros, f.zerosWithin())
	}
}

// WithKinds takes a value and its stamped form, and returns that with the list.
func WithKinds(data []byte, value any) []byte {
	if len(ShapeIn(data)) == 0 {
		return data
	}
	v, _ := addressable(value) // it has been encoded
	own := shapeOf(v.Type())
	if own.complete || !own.contains((*shape).isUnion, map[*shape]bool{}) {
		return data
	}
	data, st := cutStamp(data)
	var entries [][]byte
	for t, k := range own.kindsIn(v, schemaOf(v.Type()).sharedWith(v, data, stored)) {
		if len(k.pointsToZero)+len(k.omittedZeros) > 0 {
			var entry []byte
			for _, part := range [...][]byte{[]byte(t.String()), k.stored, k.list(k.pointsToZero), k.zeroNamesOf(k.omittedZeros)} {
				entry = append(binary.AppendUvarint(entry, uint64(len(part))), part...)
			}
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, slices.Compare)
	st.kinds = slices.Concat(entries...)
	return st.on(data)
}

// checkKinds reports a listed kind that a value which has been read would not keep.
func (d described) checkKinds(list []byte, v reflect.Value, shared sharing) error {
	if len(list) == 0 {
		return nil
	}
	kinds := d.kindsIn(v, shared)
	for len(list) > 0 {
		var parts [4][]byte
		for i := range parts {
			length, size := binary.Uvarint(list)
			if size <= 0 || length > uint64(len(list)-size) {
				return errBadStamp
			}
			parts[i], list = list[size:][:length], list[size:][length:]
		}
		var misfit error
		for t, k := range kinds {
			if t.String() != string(parts[0]) {
				continue
			} else if misfit = k.checkKind(parts[1], parts[2], parts[3]); misfit == nil {
				break // two types may have one name
			}
		}
		if misfit != nil {
			return misfit
		}
	}
	return nil
}

func (d described) checkKind(storedShape, pointsToZero, zeroNames []byte) error {
	writer, err := stamp{shape: storedShape}.writer(d)
	if err != nil || writer == nil {
		return errBadStamp
	}
	listed, err := listedIn(pointsToZero, writer)
	eachPair(writer, d.shape, func(p pair) {
		if listed[p.was] && p.is != nil && p.is == namesake(p.was, p.writer, p.reader) && p.is.omits && p.was.mayBeOptional(p.is) {
			err = &UnknownField{Name: p.was.name, In: d.typ, because: fmt.Sprintf(omitsExplicitZero, p.was.name)}
		}
	})
	if err != nil {
		return err
	}
	return checkZeroNames(zeroNames, writer, d.shape)
}
