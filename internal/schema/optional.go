package schema

import (
	"encoding/json"
	"reflect"
)

// A struct with methods of its own, in a field that is tagged omitzero, may be an optional, whose zero means "unset". Or its zero
// may be a value like any other, as that of a netip.Addr or a big.Int is. What it makes of its own zero tells which.

// isOptional reports whether a field of this program's is known to tell "unset" from all that it can read.
func (f *slot) isOptional() bool {
	written, omittedAgain := f.zeroTrip()
	return written == "null" || written != "" && !omittedAgain
}

func (f *slot) hasPlainZero() bool {
	written, omittedAgain := f.zeroTrip()
	return omittedAgain && (written == zeros[kindText] || written == zeros[kindNumber] || written == zeros[kindFlag])
}

// zeroTrip writes the zero of such a field, and reads it back. It returns nothing for any other field, or if the methods object.
func (f *slot) zeroTrip() (written string, omittedAgain bool) {
	if !f.own || f.kind != kindStruct || !f.omits || f.hidden {
		return "", false
	}
	defer func() { _ = recover() }() // the methods need not expect a zero, which is always omitted
	data, err := json.Marshal(reflect.New(f.typ).Interface())
	if err != nil || string(data) != "null" && json.Unmarshal(data, reflect.New(f.typ).Interface()) != nil {
		return "", false
	}
	return string(data), f.wouldOmit(data)
}
