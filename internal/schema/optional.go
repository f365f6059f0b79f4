package schema

import (
	"encoding/json"
	"reflect"
	"strings"
)

// A struct with methods of its own may be an optional, whose zero means "unset". Or its zero may be a value like any
// other, as that of a netip.Addr or a big.Int is. Where it may be omitted, that matters, and a trip through JSON tells which.

// tryZero sets optional or plainZero, unless the methods object.
func (f *slot) tryZero() {
	defer func() { _ = recover() }() // they need not expect a zero that is always omitted
	data, err := json.Marshal(reflect.New(f.typ).Interface())
	written := string(data)
	if f.optional = written == "null"; f.optional || err != nil || json.Unmarshal(data, reflect.New(f.typ).Interface()) != nil {
		return
	}
	// One that writes an object has members, whose fields say what is unset. It may well not come back as zero, if it has raw JSON.
	f.optional = !strings.HasPrefix(written, "{") && !(&slot{shape: f.shape, tag: omitZero}).wouldOmit(data)
	f.plainZero = !f.optional && (written == zeros[kindText] || written == zeros[kindNumber] || written == zeros[kindFlag])
}

const omitZero = `json:",omitzero"`
