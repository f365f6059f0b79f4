package clientjson

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/values"
)

type alikeCode string

func (*alikeCode) UnmarshalText([]byte) error { panic("the program's code has run") }

type alikeLine struct {
	Cents int
	Note  string
}

// AlikeExtra is exported, or encoding/json could not embed it through a pointer.
type AlikeExtra struct{ Extra int }

type alikeFee struct {
	Cents  int
	Port   string
	Paid   bool
	Weight float32
	Quoted int `json:",string"`
	At     time.Time
	Tip    *int
	Line   alikeLine
	Maybe  *alikeLine
	Lines  []alikeLine
	ByName map[string]alikeLine
	Pair   [2]int
	Any    any
	Next   *alikeFee
	Code   alikeCode
	Raw    json.RawMessage
	Fax    values.Dropped `json:",omitzero"`
	*AlikeExtra
}

func TestAlikeBodies(t *testing.T) {
	forms := []reflect.Type{reflect.TypeFor[alikeFee]()}
	deep := func(inner string) string {
		return strings.Repeat(`{"Next":`, maxAlikeDepth) + inner + strings.Repeat("}", maxAlikeDepth)
	}
	for want, pairs := range map[bool][][2]string{
		true: {
			{`{"Cents":9,"Port":"a"}`, `{"Port":"a","Cents":9}`},
			{`{"Code":"x","Cents":9}`, `{"Cents":9,"Code":"x","Port":""}`},
			{`{}`, `{"Cents":0,"Port":"","Paid":false,"Weight":0,"Quoted":"0","At":"0001-01-01T00:00:00Z","Tip":null,"Line":{"Cents":0,"Note":""},"Lines":null,"ByName":null,"Pair":[0,0],"Any":null}`},
			{`{"Lines":[{"Cents":1},{"Cents":2}]}`, `{"Lines":[{"Note":"","Cents":1},{"Note":"","Cents":2}]}`},
			{`{"ByName":{"a":{"Cents":1}},"Maybe":{}}`, `{"Maybe":{"Note":""},"ByName":{"a":{"Cents":1,"Note":""}}}`},
		},
		false: {
			{`{"Cents":9}`, `{"Cents":8}`},
			{`{"Cents":9}`, `{"Cents":9,"Port":"a"}`},
			{`{"Cents":9}`, `{"Cents":9,"Unknown":""}`},
			{`{"Cents":9}`, `{"Cents":8,"Cents":9}`},
			{`{"cents":8,"Cents":9}`, `{"Cents":9,"cents":8}`},
			{`{}`, `{"Cents":null}`},
			{`{}`, `{"Quoted":0}`},
			{`{}`, `{"Weight":-0}`},
			{`{}`, `{"Tip":0}`},
			{`{}`, `{"Maybe":{}}`},
			{`{"Maybe":null}`, `{"Maybe":{}}`},
			{`{}`, `{"Lines":[]}`},
			{`{"Lines":null}`, `{"Lines":[]}`},
			{`{}`, `{"Pair":[0,1]}`},
			{`{}`, `{"Any":0}`},
			{`{}`, `{"Code":""}`},
			{`{}`, `{"Raw":null}`},
			{`{}`, `{"Extra":0}`},
			{`{}`, `null`},
			{`{"Fax":"1"}`, `{"Fax":"2"}`},
			{`{"Weight":0.1}`, `{"Weight":0.10000000001}`},
			{`{"Raw":{"a":1,"b":2}}`, `{"Raw":{"b":2,"a":1}}`},
			{`{"ByName":{}}`, `{"ByName":{"a":{}}}`},
			{`{"ByName":{"a":{}}}`, `{"ByName":{"b":{}}}`},
			{`{"Lines":[{}]}`, `{"Lines":[{},{}]}`},
			{`{"Lines":[{"Cents":1},{"Cents":2}]}`, `{"Lines":[{"Cents":2},{"Cents":1}]}`},
			{deep(`{}`), deep(`{"Cents":0}`)},
		},
	} {
		for _, pair := range pairs {
			if a, b := []byte(pair[0]), []byte(pair[1]); Alike(forms, a, b) != want || Alike(forms, b, a) != want {
				t.Errorf("%s and %s are alike: %v", a, b, !want)
			}
		}
	}
}

func TestBodiesThatTwoFormsMayTakeAreNotAlike(t *testing.T) {
	forms := []reflect.Type{reflect.TypeFor[alikeLine](), reflect.TypeFor[struct {
		Dollars int
		Note    string
	}]()}
	if Alike(forms, []byte(`{"Note":"a"}`), []byte(`{"Note":"a","Cents":0}`)) {
		t.Error("a body that may be converted is like one that is not")
	}
	if !Alike(forms, []byte(`{"Cents":1}`), []byte(`{"Note":"","Cents":1}`)) {
		t.Error("a form that takes neither body keeps them apart")
	}
}

func TestAlikeBodiesAreReadAsOneValue(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	names := strings.Fields("Cents cents Note Port Quoted Tip Line Maybe Lines ByName Pair Any Next Raw Extra")
	values := strings.Fields(`0 1 "" "0" null {} [] [0,0] [{}] [{"Cents":0}] {"Cents":0} {"Cents":{}} {"Cents":{"Note":""}} {"Tip":0} {"Tip":null}`)
	member := func() string { return `"` + names[r.IntN(len(names))] + `":` + values[r.IntN(len(values))] }
	found := 0
	for range 20_000 {
		common := member()
		a, b := []byte("{"+common+","+member()+"}"), []byte("{"+[]string{"", member() + ","}[r.IntN(2)]+common+"}")
		if !Alike([]reflect.Type{reflect.TypeFor[alikeFee]()}, a, b) {
			continue
		}
		found++
		var one, other alikeFee
		errOne, errOther := DecodeRequest(a, &one), DecodeRequest(b, &other)
		if (errOne == nil) != (errOther == nil) || errOne == nil && !reflect.DeepEqual(one, other) {
			t.Errorf("%s is %+v, %v, but %s is %+v, %v", a, one, errOne, b, other, errOther)
		}
	}
	if found < 100 {
		t.Errorf("only %d pairs were alike", found)
	}
}
