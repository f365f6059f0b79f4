package frozen

import (
	"reflect"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func withAddress(v reflect.Value) reflect.Value {
	if v.CanAddr() {
		return v
	}
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

// maxSteps bounds the recursion. It is more than the limit on depth, because
// pointers and interfaces take a step and are no level of JSON.
const maxSteps = 10 * api.MaxBodyDepth
