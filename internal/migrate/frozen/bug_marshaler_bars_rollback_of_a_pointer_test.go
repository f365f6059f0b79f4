package frozen_test

import (
	"encoding/json"
	"testing"
)

// handedOn has methods that leave all the work to encoding/json.
type handedOn[T any] allowance[T]

func (h handedOn[T]) MarshalJSON() ([]byte, error) { return json.Marshal(allowance[T](h)) }

func (h *handedOn[T]) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*allowance[T])(h))
}

// capped has methods that give its member another name, so that the JSON never has one for the field.
type capped[T any] allowance[T]

type cappedJSON[T any] struct {
	Limit T `json:"cap,omitempty"`
}

func (c capped[T]) MarshalJSON() ([]byte, error) { return json.Marshal(cappedJSON[T](c)) }

func (c *capped[T]) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*cappedJSON[T])(c))
}

func TestBugMarshalerBarsRollbackOfAPointer(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, []handedOn[int]{{0}, {7}})
	for range 2 {
		change(d, func(*[]handedOn[*int]) {})
	}
	if got, err := get[[]handedOn[int]](d); err != nil || got[0].Limit != 0 || got[1].Limit != 7 {
		t.Errorf("the release that wrote the zero gets %v, %v", got, err)
	}
}

func TestMarshalerHidesNoNewNil(t *testing.T) {
	type pointers = map[string][]capped[*int]
	d := &depot{t: t, stamp: true}
	for what, edit := range map[string]func(*pointers){
		"a nil in place of a number": func(p *pointers) { (*p)["a"][1].Limit = nil },
		"a nil that has moved":       func(p *pointers) { (*p)["a"][1].Limit, (*p)["a"][0].Limit = nil, new(7) },
		"a new nil":                  func(p *pointers) { (*p)["b"] = []capped[*int]{{}} },
	} {
		put(d, map[string][]capped[int]{"a": {{0}, {7}}})
		change(d, edit)
		change(d, func(*pointers) {})
		_, err := get[map[string][]capped[int]](d)
		wantNewer(t, what, err)
	}
}
