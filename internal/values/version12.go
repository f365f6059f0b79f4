package values

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// MixedLengthsVersion is the cluster version from which values need not go through [AsVersion12].
const MixedLengthsVersion = 13

// mixedHeadEnd is how a number with the [mixedPadding] ends.
var mixedHeadEnd = []byte{0x80, 0x80, 0}

// AsVersion12 returns a stored value as a node of cluster version 12 would have written it. Such a node takes the
// lengths of mixed addresses for damage, so they are left out. Whatever has none, or is no stored value, stays as it is.
func AsVersion12(data []byte) []byte {
	v, whole := app.CutValue(data)
	if !whole {
		return data
	}
	fields, err := withoutMixedLengths(v)
	if err != nil || fields == nil {
		return data
	}
	return frame(v.JSON, fields, v.Schema)
}

// withoutMixedLengths returns nil if a value's fields have none.
func withoutMixedLengths(v app.Value) (_ []byte, err error) {
	defer catch(&err)
	fields := fieldsOf(v)
	if !bytes.Contains(fields, mixedHeadEnd) {
		return nil, nil
	}
	s, err := parseSchema(v.Schema)
	if err != nil {
		return nil, err
	}
	var e encoder
	copied := 0
	d := decoder{b: fields, atMixed: func(start int) {
		leaf := decoder{b: fields, at: start}
		data, flags := leaf.leaf()
		form, _ := cutLengths(data, mixedPadding)
		e.b = append(e.b, fields[copied:start]...)
		e.appendLeaf(form, flags&(wasZero|echoes))
		copied = leaf.at
	}}
	d.skip(s.forms[0].node)
	if copied == 0 {
		return nil, nil
	}
	return append(e.b, fields[copied:]...), nil
}
