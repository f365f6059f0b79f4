package frozen

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
)

// This file is no part of the reader, and changes the meaning of no value. It says which readings may be used.
//
// Where encoding/json does the work, a stamp says all about a change of type, and the [rules] are exact. Where marshalers do,
// the reader can only try them out, and is sometimes wrong. So a value is refused if its stamp shows that a type with
// marshalers has changed at all, until the program converts from the type as it was, or states that it reads such values.
//
// Only a recorded difference counts, so an unchanged program reads everything. No stamp records what the methods do.

// Changed is the error for such a value.
type Changed struct{ In reflect.Type }

func (c *Changed) Error() string {
	return fmt.Sprintf("it was saved before cluster version 11 by other Go fields than %v has, and there are marshalers, which may misread it; "+
		"if you know that they read it rightly, call actor.ReadsOldValues[%[1]v]() in an init function", c.In)
}

// CheckState takes a stored state, and a pointer to what [DecodeState] has made of it.
func CheckState(data []byte, state any) error {
	value, st := cutStamp(data)
	form, _ := cutDigests(value)
	v := reflect.ValueOf(state).Elem()
	if _, isBinary := state.(Binary); isBinary {
		return refuseIf(len(st.shape) > 0 || binaryChanged(st, form, v), v)
	}
	if err := refuseIf(len(form) < len(value) || jsonChanged(st, value, v), v); err != nil {
		return err
	}
	return checkUnnamedZeros(st, value, v)
}

// Check takes a value that some form can read. [Forms.Read] makes the likeliest agree, so it is enough that one of them passes.
// If there are no earlier forms, read may point to what has been read already.
func (fs Forms) Check(data []byte, read any) (err error) {
	value, st := cutStamp(data)
	if fs.isSuperseded(data) {
		return values.Misfit{Why: "was saved by a release that converts from this one's type: keep every actor.Convert"}
	} else if err := fs.checkFolded(data); err != nil {
		return err
	} else if (len(st.shape) == 0 || SurelyFits(data, fs.Type)) && !fs.omitEnums() {
		return nil
	}
	readings := []fit{{value: read}}
	if read == nil || len(fs.Earlier) > 0 {
		readings, _ = fs.readings(data)
		readings = fs.likeliest(readings, data)
	}
	for _, r := range readings {
		v := reflect.ValueOf(r.value).Elem()
		if err = cmp.Or(refuseIf(jsonChanged(st, value, v), v), checkUnnamedZeros(st, value, v)); err == nil {
			break
		}
	}
	return err
}

// isSuperseded reports whether a value would be read as the very type that its writer converted from, and so without the meaning that it has had since.
func (fs Forms) isSuperseded(data []byte) bool {
	if !Supersedes(data, fs.Type) || HasShapeOf(data, fs.Type) {
		return false
	}
	readings, _ := fs.readings(data)
	return !slices.ContainsFunc(fs.likeliest(readings, data), func(r fit) bool { return r.form > 0 })
}

// checkFolded fails for a value that is read as the present type, but may be from before a field that a conversion folds in.
// As in the present form, the two must then come to the same, unless its writer had that conversion or the program has spoken.
func (fs Forms) checkFolded(data []byte) error {
	for _, c := range fs.Earlier {
		if values.SameMeaning(c.From, c.To) || Supersedes(data, c.From) || !fs.mayPrecede(data, c.From) {
			continue
		}
		readings, _ := fs.readings(data)
		old, converted := reflect.New(c.From).Interface(), reflect.New(c.To).Interface()
		if readings = fs.likeliest(readings, data); len(readings) == 0 || readings[0].form > 0 || Decode(data, old) != nil {
			continue
		} else if c.Apply(old, converted) != nil || !Equal(readings[0].value, converted) {
			return values.Misfit{Why: fmt.Sprintf("was saved before cluster version 11, and does not say whether the actor.Convert from %v has been applied to it: %s", c.From, values.AskMeaning(c.From, c.To))}
		}
	}
	return nil
}

// mayPrecede reports whether an earlier form has all the fields of a value's writer. Without a stamp, that is taken to have had the present ones.
func (fs Forms) mayPrecede(data []byte, earlier reflect.Type) bool {
	_, st := cutStamp(data)
	writer, _ := st.writer(shapeOf(fs.Type))
	return covers(shapeOf(earlier).shape, cmp.Or(writer, shapeOf(fs.Type).shape), map[[2]*shape]bool{})
}

func refuseIf(changed bool, v reflect.Value) error {
	if changed && !values.ReadsOld(v.Type()) {
		return &Changed{v.Type()}
	}
	return nil
}

func jsonChanged(st stamp, json []byte, v reflect.Value) bool {
	reader := shapeOf(v.Type())
	return shapeChanged(st.shape, reader) || len(st.kinds) > 0 && kindsChanged(st.kinds, reader, json, v)
}

func shapeChanged(stored []byte, reader described) bool {
	writer, _ := stamp{shape: stored}.writer(reader) // the reader has reported any damage
	return writer != nil && shapePairs{}.differ(writer, reader.shape, false)
}

// shapePairs has the comparisons that have been begun.
type shapePairs map[shapePair]bool

type shapePair struct {
	writer, reader *shape
	beneath        bool // they lie in a type with methods, so that every difference counts
}

// differ reports whether two shapes differ in a place where either has methods.
func (begun shapePairs) differ(w, r *shape, beneath bool) bool {
	if !beneath {
		w, r = w.pointee(), r.pointee()
	}
	if w == r || begun[shapePair{w, r, beneath}] || !beneath && (w.kind == kindDropped || r.kind == kindDropped) {
		return false
	} else if w.own && r.own && r.typ.PkgPath() != "" && digestedByText(r.typ) && w.kind == r.kind && !slices.ContainsFunc(w.fields, func(f *slot) bool { return !f.hidden }) {
		return false // a new Go may change what a big.Int hides, and the reader has made sure that its text is written again
	}
	begun[shapePair{w, r, beneath}] = true
	beneath = beneath || w.own || r.own
	switch {
	case beneath:
		return w.kind != r.kind || w.own != r.own || w.detail != r.detail || w.elem != nil && begun.differ(w.elem, r.elem, true) ||
			!slices.EqualFunc(w.fields, r.fields, func(was, is *slot) bool {
				return was.name == is.name && was.omits == is.omits && was.quoted == is.quoted && was.hidden == is.hidden && !begun.differ(was.shape, is.shape, true)
			})
	case w.kind != r.kind || w.hasMethods() != r.hasMethods():
		return w.contains((*shape).hasMethods, map[*shape]bool{}) || r.contains((*shape).hasMethods, map[*shape]bool{})
	case w.elem != nil:
		return begun.differ(w.elem, r.elem, false)
	}
	return slices.ContainsFunc(w.fields, func(was *slot) bool {
		is := r.field(was.name)
		return is != nil && begun.differ(was.shape, is.shape, false)
	})
}

// kindsChanged reports whether a kind that a union held has other fields now, or has given way to one of another name.
func kindsChanged(list []byte, reader described, json []byte, v reflect.Value) bool {
	entries, _ := parseKinds(list)
	held := map[string][]described{} // two types may have one name
	for t, k := range reader.kindsIn(v, schemaOf(v.Type()).sharedWith(v, json, stored)) {
		held[t.String()] = append(held[t.String()], k.described)
	}
	gone := false
	for _, e := range entries {
		namesakes := held[string(e.name)]
		if gone = gone || namesakes == nil; namesakes != nil && !slices.ContainsFunc(namesakes, func(k described) bool { return !shapeChanged(e.shape, k) }) {
			return true
		}
	}
	for _, e := range entries {
		delete(held, string(e.name))
	}
	// The writer listed what the handler held. Under a method Equal, not all of that had to come back.
	return gone && len(held) > 0 && !reader.contains(func(s *shape) bool { return s.kind != kindTime && comparesItself(s.typ) }, map[*shape]bool{})
}

func binaryChanged(st stamp, form []byte, v reflect.Value) bool {
	if len(st.program) > 0 && !bytes.HasPrefix(st.program, layoutOf(v.Type())) || lacksHidden(v.Type(), st.hidden) {
		return true
	} else if len(st.held) == 0 {
		return false
	}
	held := map[uint32]bool{}
	for t := range heldIn(v, sharedIn(v, form)) {
		held[keyOfType(t)] = true
	}
	// An interface may be filled from the clock, and so be empty today. It counts only if another type has come.
	gone, unlisted := false, maps.Clone(held)
	for entry := range slices.Chunk(st.held, heldEntry) {
		gone = gone || !held[binary.BigEndian.Uint32(entry)]
		delete(unlisted, binary.BigEndian.Uint32(entry))
	}
	return gone && len(unlisted) > 0
}

// lacksHidden reports whether a struct of the program's own surely lacks one of the listed fields. The list does not say
// which type an interface held, or whether a field was that of a map's keys or of its elements.
func lacksHidden(t reflect.Type, list []byte) bool {
	for layers := 0; layers < maxLayers && (t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Array); layers++ {
		t = t.Elem()
	}
	if len(list) == 0 || t.Kind() != reflect.Struct || t.PkgPath() != "" && !inProgram(t.PkgPath()) {
		return false
	}
	for declared := fieldsIn(t, 1); len(list) > 0; {
		field, end := declared[binary.BigEndian.Uint32(list[1:])], endOfField(list)
		if field == nil || lacksHidden(field, list[digestEntry:end]) {
			return true
		}
		list = list[end:]
	}
	return false
}
