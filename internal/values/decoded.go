package values

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Decoded is a state that is kept between turns. No handler ever gets it, only a copy, and nothing changes it.
// It stands for one slice of stored bytes, and is ignored beside any other. So neither an alias nor a discarded run can spoil it.
type Decoded struct {
	of    *byte
	value unsafe.Pointer
	lists []keptList
}

// keptList is a field of the state, with the bytes that it is stored as.
type keptList struct {
	*field
	stored string
}

// isFlat reports whether a copy of the memory is a whole copy of the value, and is what decoding would give.
func (n *node) isFlat() bool {
	if n.kind == kindStruct {
		return n.kinds == nil && n.typ.NumField() == len(n.fields) && !n.loads && !slices.ContainsFunc(n.fields, func(f field) bool { return !f.isFlat() })
	}
	return n.kind <= kindText
}

// Keeps reports whether the type is a struct of flat fields, and of lists of flat elements.
func (c *Codec) Keeps() bool {
	n := c.forms[0].node
	return n.kind == kindStruct && n.kinds == nil && n.typ.NumField() == len(n.fields) && !n.loads &&
		!slices.ContainsFunc(n.fields, func(f field) bool { return !f.isFlat() && (f.kind != kindList || !f.elem.isFlat()) })
}

// Load is [Codec.Decode] by way of what has been kept, which may be nil. It returns nil, and reads nothing, for another writer's value.
func (c *Codec) Load(data []byte, kept *Decoded, pointer any) (_ *Decoded, err error) {
	n := c.forms[0]
	if kept == nil || kept.of != unsafe.SliceData(data) {
		v, _ := app.CutValue(data)
		if !bytes.Equal(v.Schema, c.stored) || len(v.JSON) > 0 {
			return nil, nil
		}
		defer catch(&err)
		kept = &Decoded{value: reflect.New(n.typ).UnsafePointer()}
		d := &decoder{b: v.Fields, s: string(v.Fields)}
		c.own.forms[0].read(d, kept.value)
		d.end()
		d.at = 0
		for i, present := 0, d.bitmap(n.node); i < len(n.fields); i++ {
			if f, start := &n.fields[i], d.at; present.has(i) && !d.skip(f.node) && f.kind == kindList {
				kept.lists = append(kept.lists, keptList{f, d.s[start:d.at]})
			}
		}
	}
	p := n.address(pointer)
	n.at(p).Set(n.at(kept.value))
	for _, l := range kept.lists {
		list, from := l.at(unsafe.Add(p, l.offset)), l.at(unsafe.Add(kept.value, l.offset))
		list.SetCap(list.Len())
		list.Grow(1) // which copies it
		list.SetCap(from.Len())
	}
	return kept, nil
}

// unchanged returns the stored bytes of a field, if it is a kept list and has the very same memory.
func (k *Decoded) unchanged(f *field, p unsafe.Pointer) string {
	memory := func(p unsafe.Pointer) string {
		return unsafe.String((*byte)((*sliceHeader)(p).data), uintptr((*sliceHeader)(p).len)*f.elem.stride)
	}
	for i := 0; k != nil && i < len(k.lists); i++ {
		if k.lists[i].field == f && memory(p) == memory(unsafe.Add(k.value, f.offset)) {
			return k.lists[i].stored
		}
	}
	return ""
}

// Store is [Codec.Encode] for what has come from [Codec.Load]. Nothing is kept if a list has changed.
func (c *Codec) Store(pointer any, kept *Decoded) (data []byte, next *Decoded, err error) {
	n, e := c.forms[0], encoders.Get().(*encoder)
	*e = encoder{b: e.b[:0], kept: kept}
	defer encoders.Put(e)
	defer catch(&err)
	p := n.address(pointer)
	e.value(n.node, p, 0)
	data = frame(nil, e.b, c.stored)
	next = &Decoded{unsafe.SliceData(data), reflect.New(n.typ).UnsafePointer(), kept.lists}
	n.at(next.value).Set(n.at(p))
	for i := range n.fields {
		f := &n.fields[i]
		switch was, is := unsafe.Add(kept.value, f.offset), unsafe.Add(next.value, f.offset); {
		case f.kind == kindText && unsafe.StringData(*(*string)(is)) != unsafe.StringData(*(*string)(was)):
			*(*string)(is) = strings.Clone(*(*string)(is)) // it may be a part of a larger one
		case f.kind != kindList:
		case *(*sliceHeader)(is) != *(*sliceHeader)(was) && kept.unchanged(f, is) == "":
			return data, nil, nil
		default:
			*(*sliceHeader)(is) = *(*sliceHeader)(was)
		}
	}
	return data, next, nil
}
