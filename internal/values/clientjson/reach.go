package clientjson

import (
	"cmp"
	"reflect"
)

// Reach returns how many of a path's first names lead to something that a type reads. Only a struct lacks any.
func Reach(t reflect.Type, path []string) int {
	n := schemaOf(t).root
	for depth, name := range path {
		for n.form == structural && n.typ.Kind() == reflect.Pointer {
			n = n.elem
		}
		switch kind := n.typ.Kind(); {
		case n.form != structural || n.unmarshals || kind != reflect.Struct && kind != reflect.Map:
			return len(path)
		case kind == reflect.Map:
			n = n.elem
		default:
			f := cmp.Or(n.byName[name], n.folded(name))
			if f == nil {
				return depth
			}
			n = f.node
		}
	}
	return len(path)
}
