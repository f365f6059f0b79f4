package clientjson

import (
	"encoding/json"
	"testing"
)

// validated leaves the work to encoding/json, as a type does that only checks its fields.
type validated struct {
	Cents int
	Note  string `json:",omitempty"`
	Pair  [2]int
	Any   any
	ByDay map[int]int
	Fees  []fee
}

func (v *validated) UnmarshalJSON(data []byte) error {
	type plain validated
	return json.Unmarshal(data, (*plain)(v))
}

func TestAnUnmarshalerExcusesNoMistakeInABody(t *testing.T) {
	for data, want := range map[string]string{
		`{"cents":9,"note":null,"any":null,"fees":null,"pair":[1],"byday":{"07":1}}`: "",
		`{"Any":[7,0.12345678901234567890,1e2],"Fees":[{"cents":0,"Note":""}]}`:      "",

		`{"Cents":null}`:                  "is null",
		`{"cents":null}`:                  "is null",
		`{"fees":[{"cents":null}]}`:       "is null",
		`{"Cents":1,"cents":2}`:           "twice",
		`{"note":"a","NOTE":""}`:          "twice",
		`{"Cents":1,"Cents":2}`:           "duplicate",
		`{"ByDay":{"7":1,"07":2}}`:        "twice",
		`{"Any":{"id":9007199254740993}}`: "would round",
		`{"any":{"id":9007199254740993}}`: "would round",
		`{"Pair":[1,2,3]}`:                "room for 2",
	} {
		wantError(t, data, DecodeRequest([]byte(data), new(validated)), want)
	}
}

// The nodes omit the invoice's empty note, and the client has no use for those of its lines.
func TestBugUnchangedGoClientIsToldOfAMove(t *testing.T) {
	var view struct {
		Note  string
		Lines []struct{ Cents int }
	}
	if err := DecodeResponse([]byte(`{"Lines":[{"Cents":900,"Note":"toll"}]}`), &view); err != nil {
		t.Errorf("a sound view is refused: %v", err)
	}
}
