package openapi

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

type (
	Fee     struct{ Cents, Hidden int }
	Port    struct{ Code string }
	Extra   struct{ Note string }
	Carrier string
)

// Whatever encoding/json writes of a message, its schema allows.
func TestBugOpenAPIMisdescribesFields(t *testing.T) {
	for _, message := range []any{
		struct {
			ID    int64 `json:"id,string"`
			Maybe *bool `json:",string"`
		}{ID: 7},
		struct{ ByIndex map[int]string }{map[int]string{1: "a"}},
		struct {
			Port `json:"port"`
			Carrier
			*Extra
			Fee
			Hidden string
		}{},
	} {
		var value any
		must.Do(t, json.Unmarshal(must.Get(json.Marshal(message)), &value))
		if err := must.Get(schemaOfMessage(reflect.TypeOf(message)).Resolve(nil)).Validate(value); err != nil {
			t.Errorf("%v: %v", value, err)
		}
	}
}

type (
	linkedA struct{ B, C *linkedB }
	linkedB struct{ A, B []linkedA }
)

// Types that refer to each other are not written out once for each path between them.
func TestBugOpenAPIOfLinkedTypes(t *testing.T) {
	if s := string(must.Get(json.Marshal(schemaOf(reflect.TypeFor[linkedA]())))); strings.Count(s, `"properties"`) != 2 {
		t.Errorf("each of the two structs should have its fields described once: %s", s)
	}
}
