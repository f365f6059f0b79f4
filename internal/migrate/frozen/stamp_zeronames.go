package frozen

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"strings"
)

// An enum is stored by its names, so a release may give those other numbers. But omitempty leaves out whichever has the number 0, and
// the reader would take that for its own. So the stamp has the name of each such zero in the value, also within an omitted struct or array, for rule 5 of the [rules]:
//
//	for each field: its place in [shape.slots] (uvarint) | length of the name (1) | name

const maxZeroName = 64

// inArrays looks through arrays, whose zero is that of their elements.
func (s *shape) inArrays() *shape {
	for s.kind == kindList && s.detail > 0 && !s.own {
		s = s.elem
	}
	return s
}

// mayBeEnum reports whether it is a number or a text with methods, or a struct that hides one.
func (s *shape) mayBeEnum() bool {
	held := s
	if len(s.fields) == 1 {
		held = s.fields[0].shape
	}
	return s.own && (held.kind == kindNumber || held.kind == kindText)
}

// nameOfZero returns the JSON of a zero if that is null or a name, even an empty one, or else "". What has digits may be a date or a cipher, and differ from day to day.
func (s *shape) nameOfZero() (name string) {
	defer func() { _ = recover() }() // its marshaler need not expect a zero that is always omitted
	data, _ := json.Marshal(reflect.New(s.inArrays().typ).Interface())
	again, _ := json.Marshal(reflect.New(s.inArrays().typ).Interface())
	if len(data) == 0 || len(data) > maxZeroName || data[0] != '"' && data[0] != 'n' || bytes.ContainsAny(data, "0123456789") || !bytes.Equal(data, again) {
		return ""
	}
	return string(data)
}

func (f *slot) hasNamedZero() bool {
	return !f.cache && f.inArrays().mayBeEnum() && strings.HasPrefix(f.zeroName(), `"`)
}

// renamesZero reports whether its zero means something else than a writer's, which had that name. A null stands for any that was omitted.
func (f *slot) renamesZero(name string) bool {
	switch {
	case f.kind == kindDropped || f.hidden && !f.inArrays().own: // a marshaler may give that its names
		return false
	case name == `""`:
		return f.hasNamedZero() && f.zeroName() != name
	}
	return f.zeroName() != name && f.zeroName() != "null" && !f.onlyReadsZeroAs(name)
}

// onlyReadsZeroAs reports whether an enum that cannot write its zero still reads a name as that, and not merely as it would any unknown one.
func (f *slot) onlyReadsZeroAs(name string) bool {
	defer func() { _ = recover() }() // its marshaler need not expect a zero that is always omitted
	t := f.inArrays().typ
	read := reflect.New(t)
	if _, err := json.Marshal(read.Interface()); err == nil || json.Unmarshal([]byte(name), read.Interface()) != nil || !read.Elem().IsZero() {
		return false
	}
	unknown := reflect.New(t)
	return json.Unmarshal([]byte(name[:len(name)-1]+`x"`), unknown.Interface()) != nil || !unknown.Elem().IsZero()
}

// findInZero adds the sought fields that a field's zero is or holds.
func (f *slot) findInZero(sought func(*slot) bool, to map[*slot]bool) {
	if _, seen := to[f]; seen || f.cache || f.hidden && !f.code {
		return
	}
	if to[f] = sought(f); !to[f] {
		for _, inner := range f.inArrays().fields {
			inner.findInZero(sought, to)
		}
	}
}

// omittedZeros returns the enums with a named zero that are not written when the field is zero.
func (f *slot) omittedZeros() map[*slot]bool { return f.findOmitted((*slot).hasNamedZero) }

func (f *slot) findOmitted(sought func(*slot) bool) map[*slot]bool {
	_, options, _ := strings.Cut(f.tag.Get("json"), ",")
	found := map[*slot]bool{}
	if strings.Contains(options, "omitzero") || strings.Contains(options, "omitempty") && f.kind < kindPointer {
		f.findInZero(sought, found)
	}
	maps.DeleteFunc(found, func(_ *slot, is bool) bool { return !is })
	return found
}

func (f *slot) omitsNamedZero() bool { return f.omits && len(f.zerosWithin()) > 0 }

// parseZeroNames returns the names by the writer's fields.
func parseZeroNames(list []byte, writer *shape) (map[*slot]string, error) {
	if len(list) == 0 {
		return nil, nil
	}
	fields, names := writer.slots(map[*shape]bool{}), map[*slot]string{}
	for rest := bytes.NewBuffer(list); rest.Len() > 0; {
		i, failed := binary.ReadUvarint(rest)
		size, ended := rest.ReadByte()
		if failed != nil || ended != nil || i >= uint64(len(fields)) {
			return nil, errBadStamp
		}
		names[fields[i]] = string(rest.Next(int(size)))
	}
	return names, nil
}

// checkZeroNames reports an omitted zero for which the reader has another name, or none.
func checkZeroNames(list []byte, writer, reader *shape) error {
	names, err := parseZeroNames(list, writer)
	if len(names) == 0 {
		return err
	}
	eachPair(writer, reader, func(p pair) {
		if name := names[p.was]; name != "" && p.is != nil && p.is == namesake(p.was, p.writer, p.reader) && p.is.renamesZero(name) {
			err = &UnknownField{Name: p.was.name, In: reader.typ, because: fmt.Sprintf("has another name, or none, for the zero that is stored for %.64q, as if its enum were renumbered: it was %s", p.was.name, name)}
		}
	})
	return err
}
