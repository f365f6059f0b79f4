package clientjson

import (
	"reflect"
)

// treeValue is about what one value takes in an interface, or in the trees that check an unmarshaler.
const treeValue = 64

// DecodedSize estimates the bytes that the lists and maps in some JSON take once it is decoded as a t.
// That may be far more than its length: "{}," or even "0," makes room for a whole struct.
func DecodedSize(t reflect.Type, data []byte) int {
	s := schemaOf(t)
	each, members := s.element, s.maps
	if s.custom || s.dynamic {
		each, members = max(each, treeValue), true
	}
	if each == 0 {
		return 0
	}
	count, counted := 0, make([]bool, 1, 32) // for each open list or object, whether its values count
	for i := 0; i < len(data); i++ {
		switch c := data[i]; c {
		case '"':
			for i++; i < len(data) && data[i] != '"'; i++ {
				if data[i] == '\\' {
					i++
				}
			}
		case ']', '}':
			counted = counted[:max(len(counted)-1, 1)]
		case '[', '{':
			counted = append(counted, c == '[' || members)
			fallthrough
		case ',':
			if counted[len(counted)-1] {
				count++
			}
		}
	}
	return count * each
}

// noteElement takes a type whose values are made as they are decoded.
func (a *analysis) noteElement(t reflect.Type) {
	size := t.Elem().Size()
	if t.Kind() == reflect.Map {
		size, a.maps = size+t.Key().Size(), true
	}
	a.element = max(a.element, int(size))
}
