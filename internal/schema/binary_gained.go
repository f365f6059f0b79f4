package schema

import (
	"bytes"
	"encoding"
	"encoding/gob"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/limits"
)

// Digests show that the stored fields are read as they were. A field that the reader has gained has none. If it has a value, that
// is a default, or else it has been read from the bytes of another field. The digest of that one need not show it: what
// is empty may well be read as empty from the wrong place. So a gained field with a value is refused if both of these hold:
//
//   - The stored form has the bytes that now lead up to it. It has not if a name, a tag or a new version is among them.
//   - It is written before a stored field, or its struct lacks one.
//
// Where a field is written shows in the bytes that change with it. UnmarshalBinary is never given anything but the stored form.

// checkGained takes a reading that is the caller's own, and the fields of its writer.
func checkGained(state reflect.Value, in sight, form []byte, root *storedField) error {
	w := gainWalk{in: in, form: form, budget: limits.Output, open: map[reflect.Type]*storedField{}, judged: map[gainBeside]bool{}, undigested: map[gainBeside]bool{}}
	w.sameSize = func() bool {
		again, err := marshalBinary(state.Addr().Interface())
		return err == nil && len(again) == len(form) || isSameGob(state.Addr().Interface(), form)
	}
	w.walk(state, root, nil, func() {}, 0)
	for _, f := range w.doubted {
		if !w.undigested[f] {
			return &UnknownField{Name: f.gained, In: state.Type(), because: fmt.Sprintf(
				"has a new field %q that may have been read from the stored bytes of another: a binary form may gain fields only at its end", f.gained)}
		}
	}
	return nil
}

type gainWalk struct {
	in         sight
	form       []byte
	budget     int
	open       map[reflect.Type]*storedField // as in [digester]
	judged     map[gainBeside]bool           // a form has its fields in one order, so one element of a list stands for the rest
	doubted    []gainBeside
	undigested map[gainBeside]bool // the fields that may not be new at all
	// sameSize reports whether the state takes no more bytes than it did. A gained field then only holds what was there already, such as a version.
	sameSize func() bool
}

// gainBeside is a gained field, and a stored one whose bytes it may have read.
type gainBeside struct {
	gained string
	in     *storedField
	stored *storedField
}

// ownForm is a value that writes itself, with one of each of the fields that it writes directly.
type ownForm struct {
	write  func() ([]byte, error)
	whole  bool // it is the state
	gained []formField
	stored []formField
}

type formField struct {
	part
	of    *storedField // for a gained field, its struct
	lacks bool         // that lacks a stored field
	store func()       // carries a change of it into the maps and interfaces that it lies in
}

func writerOf(v reflect.Value) func() ([]byte, error) {
	switch own := v.Addr().Interface().(type) {
	case encoding.BinaryMarshaler:
		return own.MarshalBinary
	case gob.GobEncoder:
		return own.GobEncode
	}
	return nil
}

// walk takes an addressable value, what is stored of it, and the form that it lies in.
func (w *gainWalk) walk(v reflect.Value, stored *storedField, in *ownForm, store func(), depth int) {
	kind := v.Kind()
	if w.budget--; w.budget < 0 || depth > maxDigestDepth || kind < reflect.Array || kind == reflect.String || isTime(v) || digestedByText(v.Type()) ||
		w.in.shared.has(v) || guarded(v.Type()) {
		return
	}
	if write := writerOf(v); write != nil {
		in, store = &ownForm{write: write, whole: in == nil}, func() {}
		defer w.judge(in)
	}
	switch kind {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			inner := withAddress(v.Elem())
			w.walk(inner, stored, in, func() {
				if kind == reflect.Interface {
					v.Set(inner)
				}
				store()
			}, depth+1)
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() >= reflect.Array; i++ {
			w.walk(v.Index(i), stored, in, store, depth+1)
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			value := withAddress(value)
			w.walk(value, stored, in, func() { v.SetMapIndex(key, value); store() }, depth+1)
		}
	case reflect.Struct:
		outer := w.open[v.Type()]
		if outer != nil {
			stored = outer
		}
		w.open[v.Type()] = stored
		w.walkFields(partsOf(v, w.in), stored, in, store, depth)
		w.open[v.Type()] = outer
	}
}

func (w *gainWalk) walkFields(parts []part, stored *storedField, in *ownForm, store func(), depth int) {
	keys := keysOf(parts)
	lacks, renamed := len(stored.within) == 0, false // if it was no struct, it lacks what it was
	for key, f := range stored.within {
		if f.digested && !slices.Contains(keys, key) {
			lacks, renamed = true, renamed || f.filled
		}
	}
	for i, p := range parts {
		switch f := stored.within[keys[i]]; {
		case p.ignored || !stored.digested:
		case f != nil:
			if f.digested && !slices.ContainsFunc(in.stored, func(other formField) bool { return other.of == f }) {
				in.stored = append(in.stored, formField{p, f, false, store})
			}
			w.walk(p.value, f, in, store, depth+1)
		case renamed: // that is judged by its values: see binary_hidden.go
		case w.hasValue(p, stored) && !slices.ContainsFunc(in.gained, func(other formField) bool { return other.of == stored && other.name == p.name }):
			in.gained = append(in.gained, formField{p, stored, lacks, store})
		}
	}
}

// hasValue takes a field that the stamp does not list, and its struct. It also notes one that its writer may have had, and given no digest.
func (w *gainWalk) hasValue(p part, in *storedField) bool {
	if vacant(p.value) {
		return false
	}
	d := digester{sight: w.in}
	c := d.of(p, 0)
	if c.loose || d.unsure {
		w.undigested[gainBeside{gained: p.name, in: in}] = true
	}
	return c.total() != 0
}

// judge holds the rule against the gained fields of one form.
func (w *gainWalk) judge(form *ownForm) {
	for _, gained := range form.gained {
		others := slices.DeleteFunc(slices.Clone(form.stored), func(f formField) bool { return !w.firstTime(gained, f.of) })
		lacks := gained.lacks && w.firstTime(gained, nil)
		if len(others) == 0 && !lacks {
			continue
		}
		written := form.with(gained, func(reflect.Value) {})
		start, end := form.place(gained, written)
		if start < 0 || !w.hasBytesUpTo(written[:start], form.whole) {
			continue
		}
		follows := func(f formField) bool {
			start, _ := changedBytes(written, form.with(f, func(v reflect.Value) { disturb(v, maxDisturbDepth) }))
			return start >= end
		}
		if lacks || slices.ContainsFunc(others, follows) && !w.sameSize() {
			w.doubted = append(w.doubted, gainBeside{gained: gained.name, in: gained.of})
		}
	}
}

func (w *gainWalk) firstTime(gained formField, stored *storedField) bool {
	key := gainBeside{gained.name, gained.of, stored}
	first := !w.judged[key]
	w.judged[key] = true
	return first
}

// hasBytesUpTo reports whether the stored form has those that lead up to a field, and more.
func (w *gainWalk) hasBytesUpTo(before []byte, whole bool) bool {
	if len(w.form) == 0 {
		return false
	} else if whole {
		return bytes.HasPrefix(w.form[:len(w.form)-1], before)
	}
	return bytes.Contains(w.form[:len(w.form)-1], before)
}

// place returns some bytes of a field with a value, none of which is its name or tag, or -1 and -1. A change of size may take those away,
// or alter a length that comes before them. So it counts only if it turns a flag or a count from 1 to 0, which leaves no room for a tag.
func (o *ownForm) place(f formField, written []byte) (start, end int) {
	changed := o.with(f, reflect.Value.SetZero)
	start, end = changedBytes(written, changed)
	if start < 0 || len(changed) == len(written) || start < len(changed) && len(changed) < len(written) && written[start] == 1 && changed[start] == 0 && nullable(f.value.Type()) {
		return start, end
	}
	if changed = o.with(f, func(v reflect.Value) { alterSlightly(v, maxDisturbDepth) }); len(changed) != len(written) {
		return -1, -1
	}
	return changedBytes(written, changed)
}

// with returns the form while a field is changed, or nil if it cannot be written so.
func (o *ownForm) with(f formField, change func(reflect.Value)) []byte {
	was := reflect.New(f.value.Type()).Elem()
	was.Set(f.value)
	defer func() {
		_ = recover() // a marshaler need not expect the value
		f.value.Set(was)
		f.store()
	}()
	change(f.value)
	f.store()
	if form, err := o.write(); err == nil {
		return bytes.Clone(form)
	}
	return nil
}

// changedBytes returns the span of a form that differs in another. It is -1 to -1 if either is nil, or if they have the same bytes in any order.
func changedBytes(form, other []byte) (start, end int) {
	if form == nil || other == nil || census(form) == census(other) {
		return -1, -1
	}
	for start < min(len(form), len(other)) && form[start] == other[start] {
		start++
	}
	end = len(form)
	for last := len(other); end > start && last > start && form[end-1] == other[last-1]; last-- {
		end--
	}
	return start, end
}

// alterSlightly changes a low bit of the first part of a value that has one, and reports whether it could. It changes nothing that the value points to.
func alterSlightly(v reflect.Value, depth int) bool {
	switch kind := v.Kind(); {
	case depth == 0 || guarded(v.Type()) || nullable(v.Type()) && vacant(v):
	case v.CanInt():
		v.SetInt(v.Int() ^ 2)
		return true
	case v.CanUint():
		v.SetUint(v.Uint() ^ 2)
		return true
	case v.CanFloat():
		v.SetFloat(v.Float()*1.0625 + 0x1p-1074)
		return true
	case kind == reflect.Bool || isTime(v):
		return disturb(v, 1)
	case kind == reflect.String && v.Len() > 0:
		v.SetString(string([]byte{v.String()[0] ^ 1}) + v.String()[1:])
		return true
	case kind == reflect.Pointer:
		inner := reflect.New(v.Type().Elem())
		inner.Elem().Set(v.Elem())
		v.Set(inner)
		return alterSlightly(inner.Elem(), depth-1)
	case kind == reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.Zero(v.Type()), v))
		return alterSlightly(v.Index(0), depth-1)
	case kind == reflect.Array && v.Len() > 0:
		return alterSlightly(v.Index(0), depth-1)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if mayHoldData(v.Type().Field(i)) && alterSlightly(exposed(v.Field(i)), depth-1) {
				return true
			}
		}
	}
	return false
}
