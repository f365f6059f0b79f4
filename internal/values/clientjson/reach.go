package clientjson

import (
	"cmp"
	"reflect"
)

// Reach returns how many of a path's first names lead to something that a type reads. Only a struct lacks any.
func Reach(t reflect.Type, path []string) int { return reachOf(t, path, false) }

// MayRead is false only if a type surely passes over what is at a path, which may lead through lists.
func MayRead(t reflect.Type, path []string) bool { return reachOf(t, path, true) == len(path) }

func reachOf(t reflect.Type, path []string, intoLists bool) int {
	n := schemaOf(t).root
	for depth, name := range path {
		for n.form == structural && n.typ.Kind() == reflect.Pointer {
			n = n.elem
		}
		switch kind := n.typ.Kind(); {
		case n.form != structural || n.unmarshals:
			return len(path)
		case kind == reflect.Map, intoLists && (kind == reflect.Slice || kind == reflect.Array) && n.elem != nil:
			n = n.elem
		case kind != reflect.Struct:
			return len(path)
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
