package values

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"time"
)

// scalar is a field, at any depth within a type, that can be given a made-up value.
type scalar struct {
	path  string       // of Go names, without those of embedded structs
	tag   string       // its name in JSON, if a tag gives one
	steps []int        // for each struct on the way, which field
	typ   reflect.Type // as which it is set and read
}

// maxScalars bounds the fields of one type that are tried.
const maxScalars = 48

var durationType = reflect.TypeFor[time.Duration]()

var plainTypes = func() map[reflect.Kind]reflect.Type {
	types := map[reflect.Kind]reflect.Type{}
	for _, v := range []any{false, "", 0, int8(0), int16(0), int32(0), int64(0), uint(0), uint8(0), uint16(0), uint32(0), uint64(0), float32(0), 0.0} {
		types[reflect.TypeOf(v).Kind()] = reflect.TypeOf(v)
	}
	return types
}()

// scalarsOf keeps out of what other packages hide, which may have rules of its own.
func scalarsOf(root reflect.Type) (found []scalar) {
	var walk func(t reflect.Type, at scalar, outer []reflect.Type)
	walk = func(t reflect.Type, at scalar, outer []reflect.Type) {
		if len(found) == maxScalars || len(outer) > 8 || slices.Contains(outer, t) {
			return
		}
		outer = append(slices.Clip(outer), t)
		switch at.typ = scalarType(t, t == root); {
		case at.typ != nil:
			found = append(found, at)
		case t.Kind() == reflect.Pointer, t.Kind() == reflect.Slice, t.Kind() == reflect.Array && t.Len() > 0:
			walk(t.Elem(), at, outer)
		case t.Kind() == reflect.Struct:
			for f := range t.Fields() {
				if f.Name == "_" || f.Tag.Get("store") == "-" || isLetGo(t, f) || !f.IsExported() && f.PkgPath != root.PkgPath() {
					continue
				}
				inner := scalar{path: at.path, steps: append(slices.Clip(at.steps), f.Index[0])}
				if inner.tag, _, _ = strings.Cut(f.Tag.Get("json"), ","); !f.Anonymous || scalarType(f.Type, false) != nil {
					inner.path += "." + f.Name
				}
				walk(f.Type, inner, outer)
			}
		}
	}
	walk(root, scalar{}, nil)
	return slices.DeleteFunc(slices.Clone(found), func(s scalar) bool { // an embedded struct's namesake could be taken for it
		return slices.ContainsFunc(found, func(other scalar) bool { return other.path == s.path && !slices.Equal(other.steps, s.steps) })
	})
}

// scalarType is nil for a type that has parts. It is without the methods of a number or a string, which may be those that are tried.
func scalarType(t reflect.Type, isRoot bool) reflect.Type {
	switch {
	case t == durationType:
		return t
	case plainTypes[t.Kind()] != nil:
		return plainTypes[t.Kind()]
	case t.Kind() == reflect.Struct && t.ConvertibleTo(timeType):
		return timeType
	case builtIn[t] == kindDropped, !isRoot && t.Kind() != reflect.Pointer && isWord(t):
		return t
	case t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return reflect.TypeFor[[]byte]()
	}
	return nil
}

// madeUp returns pairs of values for the field, as JSON. The numbers are beyond those of an enum, which may be renumbered, and harmless as a count.
func (s scalar) madeUp() [][2]string {
	switch kind := s.typ.Kind(); {
	case builtIn[s.typ] == kindDropped:
		return nil
	case s.typ == timeType:
		return [][2]string{{`"2001-02-03T00:00:00Z"`, `"2004-05-06T00:00:00Z"`}}
	case kind == reflect.Bool:
		return [][2]string{{"true", "false"}}
	case kind == reflect.String:
		return [][2]string{{`"1230"`, `"4560"`}, {`"EUR"`, `"USD"`}}
	case kind >= reflect.Array:
		return [][2]string{{`"1230"`, `"4560"`}}
	case s.typ.Size() == 1:
		return [][2]string{{"97", "98"}}
	case s.typ == durationType:
		return [][2]string{{"10800000000000", "18000000000000"}} // whole hours
	}
	return [][2]string{{"2000", "3000"}}
}

// in returns a pointer to the field within a value, and makes what lies on the way. A list stands for its first element.
func (s scalar) in(root reflect.Value) reflect.Value {
	v, steps := root.Elem(), s.steps
	for len(steps) > 0 || scalarType(v.Type(), v.Type() == root.Type().Elem()) == nil {
		switch {
		case v.Kind() == reflect.Struct:
			v, steps = exposed(v.Field(steps[0])), steps[1:]
		case v.Kind() == reflect.Pointer:
			// An unmarshaler may have pointed it at something that the program shares.
			own := reflect.New(v.Type().Elem())
			if !v.IsNil() {
				own.Elem().Set(v.Elem())
			}
			v.Set(own)
			v = own.Elem()
		case v.Kind() == reflect.Slice:
			own := reflect.MakeSlice(v.Type(), max(v.Len(), 1), max(v.Len(), 1))
			reflect.Copy(own, v)
			v.Set(own)
			fallthrough
		default:
			v = v.Index(0)
		}
	}
	return reflect.NewAt(s.typ, v.Addr().UnsafePointer())
}

func (s scalar) set(root reflect.Value, value string) bool {
	return json.Unmarshal([]byte(value), s.in(root).Interface()) == nil
}

// takes reports whether the field could have a value at all.
func (s scalar) takes(value string) bool {
	return builtIn[s.typ] != kindDropped && json.Unmarshal([]byte(value), reflect.New(s.typ).Interface()) == nil
}

// holds takes a time for the same if a clock would show it so, since a machine's zone is no part of its program.
func (s scalar) holds(root reflect.Value, value string) bool {
	want, got := reflect.New(s.typ).Interface(), s.in(root).Interface()
	if json.Unmarshal([]byte(value), want) != nil {
		return false
	} else if t, ok := got.(*time.Time); ok {
		return t.Equal(*want.(*time.Time)) || t.Format(time.DateTime) == want.(*time.Time).Format(time.DateTime)
	}
	return Equal(want, got)
}
