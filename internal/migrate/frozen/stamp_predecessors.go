package frozen

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
)

// A conversion may take a field away, and a later release add another. The values in between then fit the old form as well as
// they do the new, and look like those from before either. So the stamp lists the forms that its writer converted from:
// 8 bytes for each, which are a digest of its stored shape.

const predecessorSize = 8

func digestOfShape(t reflect.Type) []byte {
	return binary.BigEndian.AppendUint64(nil, digestOfBytes(shapeOf(t).stored))
}

// Supersedes reports whether a value's writer converted from a form, and so came after it.
func Supersedes(data []byte, form reflect.Type) bool {
	_, st := cutStamp(data)
	return slices.ContainsFunc(slices.Collect(slices.Chunk(st.predecessors, predecessorSize)), func(listed []byte) bool {
		return bytes.Equal(listed, digestOfShape(form))
	})
}
