package frozen

import (
	"bytes"
	"encoding"
	"encoding/gob"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Digests show that the stored fields are read as they were. A field that the reader has gained has none. If it has a value, that
// is a default, or else it has been read from the bytes of another field. The digest of that one need not show it: what
// is empty may well be read as empty from the wrong place. So a gained field with a value is refused if both of these hold:
//
//   - The stored form has the bytes that now lead up to it. It has not if a name, a tag or a new version is among them.
//   - It is written before a stored field, or its struct lacks one.
//
// If the form has not grown, the field has bytes that were there already, wherever it lies. If the release has only added fields,
// those were no field's, but a version, say. Otherwise another may have given them up, as by losing its pointer, and it is refused too.
//
// Where a field is written shows in the bytes that change with it. UnmarshalBinary is never given anything but the stored form.

// checkGained takes a reading that is the caller's own, and the layout and the fields of its writer.
func checkGained(state reflect.Value, in sight, form, layout []byte, root *storedField) error {
	w := gainWalk{in: in, form: form, budget: limits.Output, open: map[reflect.Type]*storedField{},
		judged: map[gainBeside]bool{}, undigested: map[gainBeside]bool{}, unlisted: map[typeField]bool{}, met: map[reflect.Type]bool{}, reshaped: reshapedForms{}, vacant: map[reflect.Type][]byte{}}
	w.sameSize = sync.OnceValue(func() bool {
		again, err := marshalBinary(state.Addr().Interface())
		return err == nil && len(again) == len(form) || isSameGob(state.Addr().Interface(), form)
	})
	w.head = leadingSumOf(form, (&ownForm{write: writerOf(state)}).written())
	w.form = w.head.blank(form)
	w.walk(state, root, nil, func() {}, 0)
	if len(w.inOldRoom) > 0 && w.hasChangedAField(state.Type(), layout) {
		w.doubted = append(w.doubted, w.inOldRoom...)
	}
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
	head       leadingSum
	budget     int
	open       map[reflect.Type]*storedField // as in [digester]
	judged     map[gainBeside]bool           // a form has its fields in one order, so one element of a list stands for the rest
	doubted    []gainBeside
	inOldRoom  []gainBeside          // doubted unless the release has only added fields
	undigested map[gainBeside]bool   // the fields that may not be new at all
	unlisted   map[typeField]bool    // the gained fields, with a value or not
	changes    int                   // counts the fields that it has found gained or lacking
	met        map[reflect.Type]bool // the structs that it has compared with their writer's
	reshaped   reshapedForms
	vacant     map[reflect.Type][]byte // the nested forms that have been read as zero, as they are written now
	// sameSize reports whether the state takes no more bytes than it did. A gained field then only holds what was there already.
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
	head   leadingSum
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
		if in.whole {
			in.head = w.head
		} else if _, known := w.vacant[v.Type()]; !known && v.IsZero() {
			w.vacant[v.Type()] = in.written()
		}
		defer w.leave(in, w.changes)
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
		w.walkFields(v, stored, in, store, depth)
		w.open[v.Type()] = outer
	}
}

// hasChangedAField reports whether the release is known to do more than add fields. A struct that the value lacks, as in an empty list, may have gained some unseen.
func (w *gainWalk) hasChangedAField(state reflect.Type, stored []byte) bool {
	layout, structs := layoutWithout(state, w.unlisted)
	return !bytes.Equal(layout, stored) && !slices.ContainsFunc(structs, func(t reflect.Type) bool { return !w.met[t] })
}

// leave takes a form that has been walked, and the count of changes before that.
func (w *gainWalk) leave(form *ownForm, changes int) {
	w.judge(form)
	if !form.whole && w.changes > changes {
		w.reshaped.add(form.written())
	}
}

func (w *gainWalk) walkFields(v reflect.Value, stored *storedField, in *ownForm, store func(), depth int) {
	parts := partsOf(v, w.in)
	keys := keysOf(parts)
	w.met[v.Type()] = w.met[v.Type()] || stored.digested
	lacks, renamed := len(stored.within) == 0, false // if it was no struct, it lacks what it was
	for key, f := range stored.within {
		if f.digested && !slices.Contains(keys, key) {
			lacks, renamed = true, renamed || f.filled
			w.changes++
		}
	}
	for i, p := range parts {
		f := stored.within[keys[i]]
		if f == nil && !p.ignored && stored.digested {
			w.unlisted[typeField{v.Type(), p.name}] = true
			w.changes++
		}
		switch {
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
		if first := w.firstTime(gained, nil); !first && len(others) == 0 {
			continue
		}
		written := form.written()
		at := form.place(gained, written)
		if at.start < 0 || !w.hasBytesUpTo(written[:at.start], form.whole) &&
			!(gained.lacks && form.whole && w.hasBytesUpTo(emptied(written[:at.start], w.vacant), true)) {
			continue
		}
		follows := func(f formField) bool {
			other := changedBytes(written, form.with(f, func(v reflect.Value) { disturb(v, maxDisturbDepth) }))
			// If the form ends with a checksum, both changes reach to its end. A cipher changes all of it, and leaves no stored bytes to find.
			return other.start >= at.end || other.start >= at.firstGap && other.end >= at.end && w.hasBytesUpTo(written[:other.start], form.whole)
		}
		switch field := (gainBeside{gained: gained.name, in: gained.of}); {
		case !gained.lacks && w.sameSize():
			if w.reshaped.liesIn(w.form, written[:at.end], form.whole) { // not so if a cipher or a clock has passed for the field
				w.inOldRoom = append(w.inOldRoom, field)
			}
		case gained.lacks || slices.ContainsFunc(others, follows):
			w.doubted = append(w.doubted, field)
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
	return len(w.form) > 0 && w.reshaped.liesIn(w.form[:len(w.form)-1], before, whole)
}

// place returns some bytes of a field with a value, none of which is its name or tag, or [nowhere]. A change of size may take those away,
// or alter a length that comes before them. So it counts only if it turns a flag or a count to 0, which leaves no room for a tag.
// A field with a form of its own begins at the length of that, since it need not be written as long as it was read.
func (o *ownForm) place(f formField, written []byte) span {
	var own []byte
	if write := writerOf(f.value); write != nil {
		own = (&ownForm{write: write}).written()
	}
	changed := o.with(f, reflect.Value.SetZero)
	at := changedBytes(written, changed)
	if sized := sizedFormAt(written, own, at.start); sized != nowhere {
		return sized
	} else if at == nowhere || len(changed) == len(written) || at.start < len(changed) && len(changed) < len(written) && changed[at.start] == 0 && isCountOf(f.value, written[at.start]) {
		return at
	}
	if changed = o.with(f, func(v reflect.Value) { alterSlightly(v, maxDisturbDepth) }); len(changed) != len(written) {
		return nowhere
	}
	return changedBytes(written, changed)
}

// isCountOf reports whether a byte may say that a value is there, or how many elements it has.
func isCountOf(v reflect.Value, b byte) bool {
	return b == 1 && nullable(v.Type()) || (v.Kind() == reflect.Slice || v.Kind() == reflect.Map) && int(b) == v.Len()
}

// written returns the form, or nil if it cannot be written.
func (o *ownForm) written() []byte {
	defer func() { _ = recover() }() // a marshaler need not expect the value
	if form, err := o.write(); err == nil {
		return o.head.blank(form)
	}
	return nil
}

// with returns the form while a field is changed, or nil if it cannot be written so.
func (o *ownForm) with(f formField, change func(reflect.Value)) []byte {
	was := reflect.New(f.value.Type()).Elem()
	was.Set(f.value)
	defer func() {
		_ = recover() // not every value can be changed
		f.value.Set(was)
		f.store()
	}()
	change(f.value)
	f.store()
	return o.written()
}

// span is a part of a form. Its first run of changed bytes ends at firstGap.
type span struct{ start, firstGap, end int }

var nowhere = span{-1, -1, -1}

// changedBytes returns the span of a form that differs in another. It is [nowhere] if either is nil, or if they have the same bytes in any order.
func changedBytes(form, other []byte) span {
	if form == nil || other == nil || census(form) == census(other) {
		return nowhere
	}
	start, end := 0, len(form)
	for start < min(len(form), len(other)) && form[start] == other[start] {
		start++
	}
	for last := len(other); end > start && last > start && form[end-1] == other[last-1]; last-- {
		end--
	}
	gap := start
	for gap < end && (len(form) != len(other) || form[gap] != other[gap]) {
		gap++
	}
	return span{start, gap, end}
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
