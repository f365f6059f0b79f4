package values

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

type (
	feeLine struct {
		Cents int
		Note  string
	}
	FeeExtra struct{ Extra int }
	richFee  struct {
		Cents  int
		Port   string
		Paid   bool
		Weight float32
		Quoted int `json:",string"`
		At     time.Time
		Tip    *int
		Line   feeLine
		Maybe  *feeLine
		Lines  []feeLine
		ByName map[string]feeLine
		Pair   [2]int
		Any    any `store:",json"`
		Raw    json.RawMessage
		*FeeExtra
	}
)

func TestOnlyEqualValuesShareADigest(t *testing.T) {
	long := `{"Lines":[` + strings.Repeat(`{"Cents":1},`, 20_000) + `{}]}`
	for want, pairs := range map[bool][][2]string{
		true: {
			{`{"Cents":9,"Port":"a"}`, `{"Port":"a","Cents":9}`},
			{`{}`, `{"Cents":0,"Port":"","Paid":false,"Weight":0,"Quoted":"0","At":"0001-01-01T00:00:00Z","Tip":null,"Line":{"Cents":0,"Note":""},"Lines":null,"ByName":null,"Pair":[0,0],"Any":null}`},
			{`{"ByName":{"a":{"Cents":1}},"Maybe":{}}`, `{"Maybe":{"Note":""},"ByName":{"a":{"Cents":1,"Note":""}}}`},
			{`{}`, `{"Weight":-0,"Lines":[],"ByName":{}}`}, // an empty list is what some clients write for a field that they do not set
			{long, strings.ReplaceAll(long, `1}`, `1,"Note":""}`)},
		},
		false: {
			{`{"Cents":9}`, `{"Cents":8}`},
			{`{"Cents":9}`, `{"Cents":9,"Port":"a"}`},
			{`{}`, `{"Tip":0}`},
			{`{}`, `{"Maybe":{}}`},
			{`{}`, `{"Pair":[0,1]}`},
			{`{}`, `{"Any":0}`},
			{`{"ByName":{}}`, `{"ByName":{"a":{}}}`},
			{`{"ByName":{"a":{}}}`, `{"ByName":{"b":{}}}`},
			{`{"Lines":[{}]}`, `{"Lines":[{},{}]}`},
			{`{"Lines":[{"Cents":1},{"Cents":2}]}`, `{"Lines":[{"Cents":2},{"Cents":1}]}`},
			{long, strings.Replace(long, `{}]`, `{"Cents":1}]`, 1)},
		},
	} {
		for _, pair := range pairs {
			if same := digestOf[richFee](t, pair[0]) == digestOf[richFee](t, pair[1]); same != want {
				t.Errorf("%.80s and %.80s have one digest: %v", pair[0], pair[1], same)
			}
		}
	}
}
