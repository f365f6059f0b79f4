package frozen_test

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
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

// Inside a type that has its own marshaler, a stored field that the type lacks fails the turn even
// if it is false, 0 or "". It may be a pointer's, for which "no" is not "not yet decided".

type (
	// clearanceOld has the usual pair of methods, in which a program adds a default or a derived field.
	clearanceOld struct{ Box string }
	clearanceNew struct {
		Box      string
		Approved *bool `json:",omitzero"`
	}
)

func (c clearanceOld) MarshalJSON() ([]byte, error) {
	type plain clearanceOld
	return json.Marshal(plain(c))
}

func (c *clearanceOld) UnmarshalJSON(data []byte) error {
	type plain clearanceOld
	return json.Unmarshal(data, (*plain)(c))
}

func TestBugMarshalerDropsZero(t *testing.T) {
	stored, err := frozen.Encode(clearanceNew{Box: "b1", Approved: new(false)})
	if err != nil {
		t.Fatal(err)
	}
	var old clearanceOld
	if err := frozen.DecodeState(stored, &old); err != nil {
		return // the old host leaves the actor alone
	}
	saved, _ := frozen.EncodeState(&old)
	t.Errorf("the new release stored %s, and a turn on an old host saves %s", stored, saved)
}

type allowance[T any] struct {
	Limit T `json:",omitempty"`
}

func TestBugOldHostTurnsZeroIntoNil(t *testing.T) {
	type (
		ints     = []allowance[int]
		pointers = []allowance[*int]
	)
	d := &depot{t: t, stamp: true}
	put(d, ints{{0}, {7}})
	for range 2 {
		change(d, func(*pointers) {})
	}
	if got, err := get[ints](d); err != nil || got[0].Limit != 0 || got[1].Limit != 7 {
		t.Errorf("the release that wrote the zero gets %v, %v", got, err)
	}

	for what, edit := range map[string]func(*pointers){
		"a nil in place of a number": func(p *pointers) { (*p)[1].Limit = nil },
		"a new nil":                  func(p *pointers) { *p = append(*p, allowance[*int]{}) },
	} {
		put(d, ints{{0}, {7}})
		change(d, edit)
		change(d, func(*pointers) {})
		_, err := get[ints](d)
		wantNewer(t, what, err)
	}
}

func TestConvertMaySayWhatANilBecomes(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, allowance[*int]{})
	got, err := get[allowance[int]](d, actor.Convert(func(allowance[*int]) (allowance[int], error) { return allowance[int]{-1}, nil }))
	if err != nil || got.Limit != -1 {
		t.Errorf("got %v, %v", got, err)
	}
}
