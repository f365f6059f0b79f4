package clientjson

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/values"
)

// expandable is an id, or an object that has one.
type expandable string

func (e *expandable) UnmarshalJSON(data []byte) error {
	var object struct{ ID string }
	if json.Unmarshal(data, &object) != nil {
		return json.Unmarshal(data, (*string)(e))
	}
	*e = expandable(object.ID)
	return nil
}

type foreign struct {
	ID    string          `json:"id,omitzero"`
	Cents int             `json:"cents,omitzero"`
	At    time.Time       `json:"at,omitzero"`
	Next  *foreign        `json:"next,omitzero"`
	Lines []foreign       `json:"lines,omitzero"`
	Tags  map[string]int  `json:"tags,omitzero"`
	Raw   json.RawMessage `json:"raw,omitzero"`
	Payer expandable      `json:"payer,omitzero"`
}

func TestLenientBodyLosesOnlyWhatHasNoField(t *testing.T) {
	for body, want := range map[string]string{
		`{"x":1,"id":"a","x":[{"id":2}],"cents":null,"at":null}`:                   `{"id":"a"}`,
		`{"next":{"y":null,"next":null},"lines":[{"z":{}},{"cents":2,"z":1e999}]}`: `{"next":{},"lines":[{},{"cents":2}]}`,
		`{"tags":{"a":null,"b":1},"raw":{"kept":null}}`:                            `{"tags":{"b":1},"raw":{"kept":null}}`,
		`{"payer":{"id":"p","name":null,"age":3}}`:                                 `{"payer":"p"}`,
		`{"payer":null}`:                       `{}`,
		`{"ID":"a","\u0063ents":1}`:            `{"id":"a","cents":1}`,
		`{"ID":7,"cents":1,"id":"a","Id":[8]}`: `{"id":"a","cents":1}`,
		`{"id":null,"ID":"other"}`:             `{}`,
		`{"ID":"a","Id":"b"}`:                  "twice",
		`{"cents":1,"cents":2}`:                "duplicate",
		`{"cents":1.5}`:                        "cannot unmarshal",
		`{"next":[1]}`:                         "cannot unmarshal",
		`{"lines":[null]}`:                     "is null",
		`{"lines":[{"x":`:                      "EOF",
	} {
		var m foreign
		err := DecodeKnown([]byte(body), &m, nil)
		if got, _ := json.Marshal(m); err == nil && string(got) != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %s, %v; want %s", body, got, err, want)
		}
	}
}

func TestLenientBodyIsNotIgnoredInAnEarlierForm(t *testing.T) {
	type old struct{ Euros int }
	type present struct {
		Cents int `json:",omitempty"`
		Note  string
	}
	earlier := []values.Conversion{{From: reflect.TypeFor[old](), To: reflect.TypeFor[present](), Apply: func(from, to any) error {
		to.(*present).Cents = 100 * from.(*old).Euros
		return nil
	}}}
	for body, want := range map[string]string{
		`{"Euros":2,"x":1}`:                        "{200 } <nil>",
		`{"Cents":2,"Note":"n","x":1}`:             "{2 n} <nil>",
		`{"Euros":2,"Cents":205,"Note":"n","x":1}`: "{205 n} <nil>",
		`{"Euros":2,"Cents":null,"Note":"n"}`:      "mixes",
		`{"Euros":2,"Note":"n"}`:                   "mixes",
	} {
		var m present
		err := DecodeKnown([]byte(body), &m, earlier)
		if got := fmt.Sprint(m, err); !strings.Contains(got, want) {
			t.Errorf("%s gave %s, want %s", body, got, want)
		}
	}
}

func TestBugAnotherNameForTheDefaultIsRefused(t *testing.T) {
	wantError(t, "it is decoded into an any", DecodeRequest([]byte(`{"Speed":"normal"}`), new(booking)), "")
}
