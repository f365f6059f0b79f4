package frozen

import (
	"bytes"
	"reflect"
	"sync"
)

// The fields of a map's key have no digests of their own. They count towards the map's, and it has none if it lies in or holds what
// is [column.loose]. A reader that lacks one of them would merge entries unseen. So binary_hidden.go lists them in such a state.
//
// Earlier builds did not, and that list does not tell a key's field from an element's of the same name. A gob does, and is checked for itself.

var structKeyers, looseners sync.Map // of bool, by reflect.Type

// mayHideKeys reports whether a state may have a struct in a key of a map without a digest.
func mayHideKeys(state reflect.Type) bool {
	isStruct := func(t reflect.Type) bool { return t.Kind() == reflect.Struct && !t.ConvertibleTo(timeType) }
	return hasTypeIn(&structKeyers, state, func(t reflect.Type) bool {
		return t.Kind() == reflect.Map && anyTypeIn(t.Key(), map[reflect.Type]bool{}, isStruct)
	}) && hasTypeIn(&looseners, state, func(t reflect.Type) bool {
		return comparesItself(t) && !t.ConvertibleTo(timeType) || guarded(t) || t.Kind() == reflect.Interface
	})
}

// checkGobKeys reports a field of a stored key that has a value, and that a state would not write again.
func checkGobKeys(state Binary, form []byte, st stamp) error {
	t := reflect.TypeOf(state).Elem()
	if !mayHideKeys(t) || bytes.HasPrefix(st.program, layoutOf(t)) {
		return nil
	}
	if again, err := marshalBinary(state); err == nil && lacksGobField(again, form, false) {
		return errNoPlace(t)
	}
	return nil
}
