package clientjson

import (
	"encoding/json"
	"reflect"
	"testing"
)

type (
	fee struct {
		Cents int
		Note  string `json:"note,omitempty"`
	}
	// colour reads a name that it no longer has as its zero value.
	colour bool
)

func (c colour) MarshalText() ([]byte, error) {
	return []byte(map[colour]string{false: "none", true: "red"}[c]), nil
}

func (c *colour) UnmarshalText(text []byte) error {
	*c = string(text) == "red"
	return nil
}

func TestDistinct(t *testing.T) {
	for _, c := range []struct {
		written, read any
		want          bool
	}{
		{of[int]{}, fee{}, true},
		{of[int]{}, of[string]{}, true},
		{of[[]*of[int]]{}, of[[]fee]{}, true},
		{0, fee{}, true},
		{json.RawMessage{}, fee{}, true},
		{of[int]{}, of[float64]{}, false},
		{of[*int64]{}, of[int32]{}, true},
		{of[*int64]{}, of[*int32]{}, false},
		{of[int64]{}, of[*int32]{}, false},
		{of[string]{}, of[[]byte]{}, false},
		{struct{ Cents int }{}, fee{}, false},
		{struct{ Next *link }{}, link{}, false},
	} {
		if got := Distinct(reflect.TypeOf(c.written), reflect.TypeOf(c.read)); got != c.want {
			t.Errorf("%T read as %T: got %v", c.written, c.read, got)
		}
	}
}
