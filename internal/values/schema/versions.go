package schema

import "reflect"

// EncodeAsVersion writes what a pointer points to as a turn did at some cluster version, given the types that it is converted from.
func EncodeAsVersion(version int, value any, state bool, earlier []reflect.Type) ([]byte, error) {
	encode := map[[2]bool]func(any) ([]byte, error){
		{false, false}: Encode, {false, true}: EncodeStamped, {true, false}: EncodeState, {true, true}: EncodeStateStamped,
	}[[2]bool{state, version >= 7}]
	data, err := encode(value)
	if err != nil || version < 8 {
		return data, err
	}
	if data = WithZeroNames(data, value); state {
		data = WithHiddenFields(data, value, version, func() {})
	}
	if version >= 10 {
		data = WithKinds(data, value)
	}
	if len(earlier) > 0 {
		data = WithPredecessors(data, earlier)
	}
	return data, nil
}
