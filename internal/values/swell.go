package values

import "math"

// Swell is about how many bytes of JSON one byte of a value's fields can stand for, at the most. A zero takes no room here, and
// a name and a value there. It goes by the stored names, and cannot know what a marshaler adds.
func (c *Codec) Swell() int {
	swell := 6 // an escape
	for _, n := range c.forms[0].all() {
		if n.isBinary() {
			return math.MaxInt32
		}
		swell = max(swell, n.zeroJSON())
	}
	return swell
}

// zeroJSON is at least the size of a zero in JSON, with its comma.
func (n *node) zeroJSON() int {
	switch {
	case n.kind == kindArray:
		return 3 + n.size*n.elem.zeroJSON()
	case n.kind == kindStruct && n.kinds == nil:
		size := 3
		for _, f := range n.fields {
			size += len(f.name) + 3 + f.zeroJSON()
		}
		return size
	case n.kind == kindTime:
		return len(`"0001-01-01T00:00:00Z",`)
	}
	return len("false,")
}
