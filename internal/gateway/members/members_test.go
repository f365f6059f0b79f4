package members

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/test/must"
)

type (
	fee     struct{ Kind string }
	invoice struct {
		Cents int `json:",omitempty"`
		Fees  []fee
	}
	Shared struct{ Cents int }
	tree   struct {
		Cents int
		Next  map[string]*tree
	}
)

func outline[T any]() Outline { return Of(reflect.TypeFor[T]()) }

// read decodes some JSON as the type of an outline.
func read(reader Outline, data string) *Reading {
	into := reflect.New(reader[0].typ).Interface()
	_ = json.Unmarshal([]byte(data), into)
	return Read([]byte(data), into, func(pointer any) []byte { return must.Get(json.Marshal(pointer)) })
}

func TestAMovedFieldIsToldFromAnAddedOne(t *testing.T) {
	type renamedTree struct {
		Amount int
		Next   map[string]*renamedTree
	}
	for _, c := range []struct {
		name           string
		reader, writer Outline
		data, want     string
	}{
		{"added, beside an empty field", outline[invoice](), outline[struct {
			invoice
			Note string
		}](), `{"Fees":null,"Note":"paid"}`, ""},
		{"added in a list", outline[invoice](), outline[struct {
			*Shared
			Fees []struct{ Kind, Note string }
		}](), `{"Fees":[{"Kind":"toll","Note":"paid"}]}`, ""},
		{"renamed", outline[invoice](), outline[struct {
			Amount int
			Fees   []fee
		}](), `{"Amount":900,"Fees":[]}`, `no field "cents"`},
		{"renamed, with the old name dropped", outline[invoice](), outline[struct {
			Cents  values.Dropped
			Amount int
			Fees   []fee
		}](), `{"Amount":900,"Fees":[]}`, `no field "cents"`},
		{"moved down", outline[invoice](), outline[struct {
			Fees []struct {
				Kind  string
				Cents int
			}
		}](), `{"Fees":[{"Kind":"toll","Cents":900}]}`, `no field "cents"`},
		{"moved up", outline[invoice](), outline[struct {
			Cents int
			Kind  string
			Fees  []struct{}
		}](), `{"Cents":1,"Kind":"toll","Fees":[{}]}`, `no field "kind"`},
		{"renamed in a recursive type", outline[tree](), outline[renamedTree](), `{"Next":{"a":{"Amount":900}}}`, `no field "cents"`},
		{"written by a third release", outline[invoice](), outline[invoice](), `{"Amount":900,"Fees":[]}`, ErrOtherWriter.Error()},
		{"moved into an addition since the outline was fetched", outline[invoice](), outline[struct {
			invoice
			Extra fee
		}](), `{"Fees":[],"Extra":{"Cents":900}}`, ErrOtherWriter.Error()},
	} {
		reading := read(c.reader, c.data)
		if reading == nil || !reading.Suspect() {
			t.Fatalf("%s: the answer passes without a look at its writer", c.name)
		}
		if err := reading.Check(c.writer); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

func TestMostAnswersNeedNoOutline(t *testing.T) {
	type state struct {
		invoice
		When time.Time      `json:"when"`
		More map[string]any `json:"more"`
		Fax  values.Dropped `json:"fax,omitzero"`
	}
	for _, data := range []string{
		`{"Fees":[{"Kind":"toll"}],"when":"2027-01-08T00:00:00Z","more":{"any":{"thing":1}}}`,
		`{"cents":1,"Fees":[{"Kind":"toll","Added":1}],"when":"2027-01-08T00:00:00Z","more":null,"added":2}`,
		`null`,
	} {
		if reading := read(outline[state](), data); reading != nil && reading.Suspect() {
			t.Errorf("%s counts as ambiguous", data)
		}
	}
}

func TestAnOutlineThatLeadsNowhereIsHarmless(t *testing.T) {
	broken := Outline{{Members: map[string]int{"fees": 7, "cents": -1, "note": 1}}, {Elem: new(99)}}
	if err := read(outline[invoice](), `{"Fees":[{"Kind":"toll"}],"Note":[[1]]}`).Check(broken); err != nil {
		t.Error(err)
	}
}
