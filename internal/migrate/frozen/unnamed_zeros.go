package frozen

import (
	"cmp"
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Like changed.go, this only says which readings may be used.
//
// An enum needs no word from its program, since its text is its meaning. But an omitted zero has no text, and before cluster
// version 8 no stamp had its name. Later ones have only some names: see [shape.nameOfZero]. Today's name says nothing of the writer's,
// so a value with a zero that its stamp does not name is refused until the program says that the enum is unchanged.

func (f *slot) omittedEnums() map[*slot]bool { return f.findOmitted((*slot).isEnum) }

func (f *slot) isEnum() bool { return f.inArrays().mayHoldEnum() }

// mayHoldEnum adds to [shape.mayBeEnum] what no stamp ever named: a bool with methods, and a struct of the program's own that has a text,
// such as an amount with its currency, or an array of enums. A library's decimal or address needs no word.
func (s *shape) mayHoldEnum() bool {
	scalar := func(f *slot) bool { return f.kind >= kindFlag && f.kind <= kindText }
	if s.own && s.typ.Kind() == reflect.Array && has(s.typ.Elem(), textMarshaler) {
		return true
	}
	return s.mayBeEnum() || s.own && (s.kind == kindFlag || has(s.typ, textMarshaler) && slices.ContainsFunc(s.fields, scalar) && inProgram(s.typ.PkgPath()))
}

func (f *slot) omitsEnum() bool { return f.omits && len(f.enumsWithin()) > 0 }

func omitsEnums(t reflect.Type) bool {
	reader := shapeOf(t)
	return !reader.complete && !reader.own && slices.ContainsFunc(reader.allFields, (*slot).omitsEnum)
}

func (fs Forms) omitEnums() bool {
	for _, c := range fs.Earlier {
		if omitsEnums(c.From) {
			return true
		}
	}
	return omitsEnums(fs.Type)
}

// checkUnnamedZeros takes a value's stamp and JSON, and what has been read from them.
func checkUnnamedZeros(st stamp, json []byte, v reflect.Value) error {
	reader, omitted := shapeOf(v.Type()), map[*slot]bool{}
	retagged := len(st.shape) > 0 && !reader.own && !slices.Equal(st.shape, reader.stored) && // its writer may have omitted what the reader does not
		slices.ContainsFunc(reader.allFields, (*slot).isEnum)
	if !retagged && !omitsEnums(v.Type()) {
		return nil
	}
	reader.walk(v, schemaOf(v.Type()).sharedWith(v, json, stored), true, func(f *slot, s *shape, v reflect.Value) bool {
		if s == f.shape && f.omitsEnum() && v.IsValid() && v.IsZero() {
			maps.Copy(omitted, f.enumsWithin())
		} else if s == f.shape && retagged && v.IsValid() && v.IsZero() && !f.cache && f.isEnum() {
			omitted[f] = true
		}
		return !s.own && !f.cache // the word for a type with marshalers holds for all within it
	})
	writer, _ := st.writer(reader) // the reader has reported any damage
	writer = cmp.Or(writer, reader.shape)
	names, _ := parseZeroNames(st.zeroNames, writer)
	if writer == reader.shape {
		maps.DeleteFunc(omitted, func(f *slot, _ bool) bool { return names[f] != "" })
	} else {
		omissible, before := omissibleIn(writer), map[*slot]bool{}
		eachPair(writer, reader.shape, func(p pair) {
			before[p.is] = before[p.is] || omissible[p.was] && p.was.inArrays().own && names[p.was] == ""
		})
		maps.DeleteFunc(omitted, func(f *slot, _ bool) bool { return !before[f] }) // its writer had no such enum to omit, or named it
	}
	if len(omitted) == 0 {
		return nil
	}
	var enums []reflect.Type
	for f := range absentFrom(json, reader.shape) { // a struct that was written, for its empty list, is read as a zero too
		if omitted[f] {
			enums = append(enums, f.inArrays().typ)
		}
	}
	return values.Stated(v.Type(), enums)
}

// absentFrom returns the fields that some JSON lacks in any place, with all those within them.
func absentFrom(data []byte, whole *shape) map[*slot]bool {
	absent := map[*slot]bool{}
	addAll := func(s *shape) {
		for _, f := range s.slots(map[*shape]bool{}) {
			absent[f] = true
		}
	}
	var visit func(*shape, any)
	visit = func(s *shape, tree any) {
		members, _ := tree.(map[string]any)
		if s = s.pointee(); s.own {
			addAll(s)
		} else if s.elem != nil {
			list, _ := tree.([]any)
			for _, item := range slices.AppendSeq(list, maps.Values(members)) {
				visit(s.elem, item)
			}
		}
		for _, f := range s.fields {
			if member := members[f.name]; member != nil {
				visit(f.shape, member)
			} else if !absent[f] {
				absent[f] = true
				addAll(f.shape)
			}
		}
	}
	var tree any
	if json.Unmarshal(data, &tree) != nil {
		addAll(whole)
	}
	visit(whole, tree)
	return absent
}

// omissibleIn returns the fields that are not written when they, or a struct around them, are zero.
func omissibleIn(writer *shape) map[*slot]bool {
	found := map[*slot]bool{}
	var add func(*slot)
	add = func(f *slot) {
		if !found[f] {
			found[f] = true
			for _, inner := range f.inArrays().fields {
				add(inner)
			}
		}
	}
	for _, f := range writer.slots(map[*shape]bool{}) {
		if f.omits {
			add(f)
		}
	}
	return found
}
