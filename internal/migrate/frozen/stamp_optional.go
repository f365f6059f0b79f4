package frozen

import (
	"encoding/json"
	"reflect"
	"strings"
)

// A struct with methods of its own may be an optional, whose zero means "unset". Or its zero may be a value like any
// other, as that of a netip.Addr or a big.Int is. Where it may be omitted, that matters, and a trip through JSON tells which.

// tryZero sets optional, zeroIsNull and plainZero, unless the methods object.
func (f *slot) tryZero() {
	defer func() { _ = recover() }() // they need not expect a zero that is always omitted
	data, err := json.Marshal(reflect.New(f.typ).Interface())
	written := string(data)
	back := reflect.New(f.typ).Interface()
	f.zeroIsNull = written == "null"
	if f.optional = f.zeroIsNull; f.optional || err != nil || json.Unmarshal(data, back) != nil {
		return
	}
	// One that writes an object has members, whose fields say what is unset. It may well not come back as zero, if it has raw JSON.
	f.optional = !strings.HasPrefix(written, "{") && !(&slot{shape: f.shape, tag: omitZero}).wouldOmit(data) && !isAsZero(back)
	f.plainZero = !f.optional && (written == zeros[kindText] || written == zeros[kindNumber] || written == zeros[kindFlag])
}

// isOptionalFor reports whether a field can stand for a writer's unset one. A zero that does not come back may be an optional's, but
// is also that of any type whose unmarshaler allocates. So only one that is written as null is trusted with a nil.
func (f *slot) isOptionalFor(writer *slot) bool {
	return f.zeroIsNull || f.optional && writer.kind == kindStruct
}

// isAsZero reports whether a pointer points to what is as good as zero. A big.Rat of 0 is, whatever its fields hold.
func isAsZero(pointer any) bool {
	return Equal(reflect.New(reflect.TypeOf(pointer).Elem()).Interface(), pointer)
}

// keepsZeroAsNull reports whether a struct with methods is an optional that need not be omitted to stay unset.
func (s *shape) keepsZeroAsNull() bool {
	if !s.own || s.kind != kindStruct {
		return false
	}
	defer func() { _ = recover() }()
	back := reflect.New(s.typ).Interface()
	data, _ := json.Marshal(back)
	return string(data) == "null" && json.Unmarshal(data, back) == nil && isAsZero(back)
}

const omitZero = `json:",omitzero"`
