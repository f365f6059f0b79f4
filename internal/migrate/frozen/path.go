package frozen

import (
	"cmp"
	"hash/maphash"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// path leads into JSON, by the names of members and the indexes of elements.
type path []any

// name is that of the member at which the path ends.
func (p path) name() string { return p[len(p)-1].(string) }

func (p path) parent() path { return p[:len(p)-1] }

func (p path) key() string {
	key := make([]byte, 0, 64)
	for _, step := range p {
		switch step := step.(type) {
		case string:
			key = append(append(strconv.AppendInt(key, int64(len(step)), 10), ':'), step...)
		case int:
			key = strconv.AppendInt(key, int64(step), 10)
		}
		key = append(key, '/')
	}
	return string(key)
}

// like is [path.key] without the indexes.
func (p path) like() string { return slices.DeleteFunc(slices.Clone(p), isIndex).key() }

func isIndex(step any) bool { _, index := step.(int); return index }

// under reports whether the path leads to, or through, one whose key is given.
func (p path) under(keys map[string]bool) bool {
	for i := range len(p) + 1 {
		if keys[p[:i].key()] {
			return true
		}
	}
	return false
}

// of follows the path in a tree that has it.
func (p path) of(value any) any {
	for _, step := range p {
		if index, ok := step.(int); ok {
			value = value.([]any)[index]
		} else {
			value = value.(map[string]any)[step.(string)]
		}
	}
	return value
}

// find is [path.of] for a tree that may not have the path. It then returns nil.
func (p path) find(value any) any {
	for _, step := range p {
		list, _ := value.([]any)
		object, _ := value.(map[string]any)
		if index, ok := step.(int); !ok {
			value = object[step.(string)]
		} else if index < len(list) {
			value = list[index]
		} else {
			return nil
		}
	}
	return value
}

// spot is a hash of a path. The path itself would repeat a long key for each member within it.
type spot uint64

var spotSeed = maphash.MakeSeed()

func (s spot) member(name string) spot { return spot(mix(uint64(s), maphash.String(spotSeed, name))) }

func (s spot) element(i int) spot { return spot(mix(uint64(s), uint64(i))) }

// pattern is the spot of a path and of its likes in the other elements of each list.
func (p path) pattern() (like spot) {
	for _, step := range p {
		if name, ok := step.(string); ok {
			like = like.member(name)
		} else {
			like = like.element(0)
		}
	}
	return like
}

func (p path) spot() (at spot) {
	for _, step := range p {
		if index, ok := step.(int); ok {
			at = at.element(index)
		} else {
			at = at.member(step.(string))
		}
	}
	return at
}

// in follows the path through a Go type as if that had no marshalers, which is a good
// guess at what most of them do. It returns nil if the path leads to no part of it.
func (p path) in(t reflect.Type) reflect.Type {
	t, _ = p.follow(t)
	return t
}

// follow is [path.in], and also returns the options in the tag of the field at which the path ends.
func (p path) follow(t reflect.Type) (_ reflect.Type, options string) {
	for _, step := range p {
		name, named := step.(string)
		options = ""
		switch t = pointee(t); {
		case t == droppedType:
		case t.Kind() == reflect.Struct && named:
			fields := visibleFields(t)
			i := slices.IndexFunc(fields, func(f reflect.StructField) bool { return jsonName(f) == name })
			if i < 0 {
				i = slices.IndexFunc(fields, func(f reflect.StructField) bool { return strings.EqualFold(jsonName(f), name) })
			}
			if i < 0 {
				return nil, ""
			}
			t = fields[i].Type
			_, options, _ = strings.Cut(fields[i].Tag.Get("json"), ",")
		case t.Kind() == reflect.Map && named, (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) && !named:
			t = t.Elem()
		default:
			return nil, ""
		}
	}
	return t, options
}

var visible sync.Map // of []reflect.StructField, by reflect.Type

func visibleFields(t reflect.Type) []reflect.StructField {
	fields, known := visible.Load(t)
	if !known {
		fields, _ = visible.LoadOrStore(t, reflect.VisibleFields(t))
	}
	return fields.([]reflect.StructField)
}

func jsonName(f reflect.StructField) string {
	tag, _, _ := strings.Cut(f.Tag.Get("json"), ",")
	return cmp.Or(tag, f.Name)
}

// dropped reports whether the path leads to a field of t that is [Dropped].
func (p path) dropped(t reflect.Type) bool { return p.in(t) == droppedType }
