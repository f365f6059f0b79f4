package frozen

import (
	"reflect"
	"unsafe"
)

// clipping takes the spare capacity from the slices that unmarshalers have kept of their input.
// That capacity is the rest of the JSON, so an append to one would overwrite the next.
type clipping struct {
	input []byte
	found bool // something has been clipped
}

// within follows the JSON's structure, which decoding has just made, to the types that decode themselves.
func (c *clipping) within(n *node, v reflect.Value) {
	switch kind := v.Kind(); {
	case !n.lends:
	case n.unmarshals:
		c.own(v, maxClipDepth)
	case kind == reflect.Pointer && !v.IsNil():
		c.within(n.elem, v.Elem())
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			c.within(n.elem, v.Index(i))
		}
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			inner, value := clipping{input: c.input}, withAddress(value)
			if inner.within(n.elem, value); inner.found {
				v.SetMapIndex(key, value)
			}
		}
	case kind == reflect.Struct:
		for _, f := range n.fields {
			if value, err := v.FieldByIndexErr(f.index); err == nil {
				c.within(f.node, exposed(value))
			}
		}
	}
}

const maxClipDepth = 8

// own looks inside a type that decodes itself. It follows no pointer or map, since those may lead to what other goroutines use.
func (c *clipping) own(v reflect.Value, depth int) {
	switch kind := v.Kind(); {
	case depth == 0:
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		if uintptr(v.UnsafePointer())-uintptr(unsafe.Pointer(unsafe.SliceData(c.input))) < uintptr(cap(c.input)) {
			v.SetCap(v.Len())
			c.found = true
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Complex128; i++ { // not those of numbers
			c.own(v.Index(i), depth-1)
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			c.own(exposed(v.Field(i)), depth-1)
		}
	}
}

// noteLenders sets [node.lends].
func noteLenders(nodes map[placed]*node) {
	for more := true; more; {
		more = false
		for _, n := range nodes {
			lends := n.unmarshals && n.typ != rawType || n.elem != nil && n.elem.lends
			for _, f := range n.fields {
				lends = lends || f.lends
			}
			more, n.lends = more || lends != n.lends, lends
		}
	}
}
