package schema

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
)

// An enum is stored by its names, so a release may give those other numbers. But omitempty leaves out whichever has the number 0, and
// the reader would take that for its own. So the stamp has the name of each such zero in the value, for rule 5 of the [rules]:
//
//	for each field: its place in [shape.slots] (uvarint) | length of the name (1) | name

const maxZeroName = 64

// nameOfZero returns the JSON of a number's zero, or "" if that is no name. What has digits may be a date or a cipher, and differ from day to day.
func (f *slot) nameOfZero() (name string) {
	defer func() { _ = recover() }() // its marshaler need not expect a zero that is always omitted
	data, _ := json.Marshal(reflect.New(f.typ).Interface())
	again, _ := json.Marshal(reflect.New(f.typ).Interface())
	if len(data) <= len(`""`) || len(data) > maxZeroName || data[0] != '"' || bytes.ContainsAny(data, "0123456789") || !bytes.Equal(data, again) {
		return ""
	}
	return string(data)
}

func (f *slot) omitsNamedZero() bool {
	return f.omits && !f.cache && f.zeroName != nil && f.zeroName() != ""
}

// WithZeroNames takes a value and its stamped form, and returns that with those names.
func WithZeroNames(data []byte, value any) []byte {
	v, _ := addressable(value) // it has been encoded
	own := shapeOf(v.Type())
	if own.complete || len(ShapeIn(data)) == 0 || !slices.ContainsFunc(own.allFields, (*slot).omitsNamedZero) {
		return data
	}
	omitted := map[*slot]bool{}
	own.walk(v, false, func(f *slot, _ *shape, v reflect.Value) bool {
		if f.omitsNamedZero() && v.IsValid() && v.IsZero() {
			omitted[f] = true
		}
		return !f.cache // which other goroutines may use
	})
	data, st := cutStamp(data)
	for i, f := range own.allFields {
		if omitted[f] {
			st.zeroNames = append(append(binary.AppendUvarint(st.zeroNames, uint64(i)), byte(len(f.zeroName()))), f.zeroName()...)
		}
	}
	return st.on(data)
}

// checkZeroNames reports an omitted zero for which the reader has another name, or none.
func checkZeroNames(list []byte, writer, reader *shape) (err error) {
	if len(list) == 0 {
		return nil
	}
	fields, names := writer.slots(map[*shape]bool{}), map[*slot]string{}
	for rest := bytes.NewBuffer(list); rest.Len() > 0; {
		i, failed := binary.ReadUvarint(rest)
		size, ended := rest.ReadByte()
		if failed != nil || ended != nil || i >= uint64(len(fields)) {
			return errBadStamp
		}
		names[fields[i]] = string(rest.Next(int(size)))
	}
	eachPair(writer, reader, func(p pair) {
		if name := names[p.was]; name != "" && p.is != nil && p.is.zeroName != nil && p.is == namesake(p.was, p.writer, p.reader) && p.is.zeroName() != name {
			err = &UnknownField{Name: p.was.name, In: reader.typ, because: fmt.Sprintf("has another name for the zero that is stored for %.64q, as if its enum were renumbered", p.was.name)}
		}
	})
	return err
}
