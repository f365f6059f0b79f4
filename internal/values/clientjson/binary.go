package clientjson

import (
	"encoding"
	"errors"
	"fmt"
	"reflect"
)

var (
	binaryMarshaler   = reflect.TypeFor[encoding.BinaryMarshaler]()
	binaryUnmarshaler = reflect.TypeFor[encoding.BinaryUnmarshaler]()
)

// CheckState is [Check] for an actor's state. One that has a binary form need only be shown.
func CheckState(t reflect.Type) error {
	switch marshals := has(t, binaryMarshaler); {
	case marshals != has(t, binaryUnmarshaler):
		return fmt.Errorf("%v has only half of a binary form: give it both MarshalBinary and UnmarshalBinary, or neither", t)
	case marshals:
		return errors.Join(checkOwnMarshaler(t, binaryMarshaler, t.String()), schemaOf(t).unwritable)
	}
	return Check(t)
}
