package app

import (
	"encoding/json"
	"reflect"
)

// Marshal is [json.Marshal] for a program's own values. It goes through a pointer,
// as decoding does. Given a bare value, encoding/json would pass over the marshalers
// that are declared on pointers, and write a big.Int as {}.
func Marshal(value any) ([]byte, error) {
	if v := reflect.ValueOf(value); v.IsValid() && v.Kind() != reflect.Pointer {
		pointer := reflect.New(v.Type())
		pointer.Elem().Set(v)
		value = pointer.Interface()
	}
	return json.Marshal(value)
}
