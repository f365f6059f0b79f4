package frozen

import (
	"encoding/json"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// TakesOnlyAsKey reports whether a type has no field of some name, but has a part that takes any: a map, an interface or raw JSON.
func TakesOnlyAsKey(t reflect.Type, name string) bool {
	return anyTypeIn(t, map[reflect.Type]bool{}, func(t reflect.Type) bool {
		return t == rawType || t.Kind() == reflect.Map || t.Kind() == reflect.Interface
	}) && !anyStructIn(t, func(t reflect.Type) bool {
		return slices.ContainsFunc(placesOf(t), func(f place) bool { return f.name == name })
	})
}

// WithoutMember returns stored JSON without the members of some name, at any depth.
func WithoutMember(data []byte, name string) []byte {
	var strip func(value any)
	strip = func(value any) {
		object, _ := value.(map[string]any)
		delete(object, name)
		for _, member := range object {
			strip(member)
		}
		list, _ := value.([]any)
		for _, element := range list {
			strip(element)
		}
	}
	value := tree(app.Unstamped(data))
	strip(value)
	data, _ = json.Marshal(value) // it came from JSON
	return data
}
