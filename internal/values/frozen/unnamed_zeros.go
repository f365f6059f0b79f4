package frozen

import (
	"maps"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Like changed.go, this only says which readings may be used.
//
// An enum needs no word from its program, since its text is its meaning. But an omitted zero has no text, and before cluster
// version 8 no stamp had its name. So a value with such a zero is refused until the program says that the enum is unchanged.

func omitsNamedZeros(t reflect.Type) bool {
	reader := shapeOf(t)
	return !reader.complete && !reader.own && slices.ContainsFunc(reader.allFields, (*slot).omitsNamedZero)
}

func (fs Forms) omitNamedZeros() bool {
	for _, c := range fs.Earlier {
		if omitsNamedZeros(c.From) {
			return true
		}
	}
	return omitsNamedZeros(fs.Type)
}

// checkUnnamedZeros takes a value's stamp and JSON, and what has been read from them.
func checkUnnamedZeros(st stamp, json []byte, v reflect.Value) error {
	if len(st.zeroNames) > 0 || !omitsNamedZeros(v.Type()) {
		return nil
	}
	reader, omitted := shapeOf(v.Type()), map[*slot]bool{}
	reader.walk(v, schemaOf(v.Type()).sharedWith(v, json, stored), true, func(f *slot, s *shape, v reflect.Value) bool {
		if s == f.shape && f.omitsNamedZero() && v.IsValid() && v.IsZero() {
			maps.Copy(omitted, f.zerosWithin())
		}
		return !s.own && !f.cache // the word for a type with marshalers holds for all within it
	})
	if writer, _ := st.writer(reader); writer != reader.shape && writer != nil { // the reader has reported any damage
		omissible, before := omissibleIn(writer), map[*slot]bool{}
		eachPair(writer, reader.shape, func(p pair) { before[p.is] = before[p.is] || omissible[p.was] && p.was.inArrays().mayBeEnum() })
		maps.DeleteFunc(omitted, func(f *slot, _ bool) bool { return !before[f] }) // its writer had no such enum to omit
	}
	var enums []reflect.Type
	for f := range omitted {
		enums = append(enums, f.inArrays().typ)
	}
	return values.Stated(v.Type(), enums)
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
