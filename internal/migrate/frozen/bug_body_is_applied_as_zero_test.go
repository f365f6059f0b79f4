package frozen

import (
	"encoding/json"
	"testing"
)

type (
	Limits struct {
		Limit int64
		Grace int64 `json:",omitempty"`
	}
	quotes struct {
		Cents  int64   `json:",string"`
		Frozen bool    `json:",string"`
		Name   string  `json:",string"`
		Max    *int64  `json:",string"`
		Min    float64 `json:",string,omitempty"`
		Price  fee     `json:",omitzero"`
		Size   [2]int  `json:",omitzero"`
		*Limits
	}
	// defaulted is quotes with an unmarshaler of the usual kind.
	defaulted quotes
)

func (d *defaulted) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*quotes)(d)) }

func TestBugNullIsNotTakenForZero(t *testing.T) {
	for body, want := range map[string]string{
		`{"Cents":"null"}`:         "null",
		`{"cents" : "nul\u006c"}`:  "null",
		`{"Frozen":"null"}`:        "null",
		`{"Name":"null"}`:          "null",
		`{"Name":"\"null\""}`:      "",
		`{"Max":"null"}`:           "",
		`{"Min":"null"}`:           "",
		`{"Limit":null}`:           "null",
		`{"Grace":null}`:           "",
		`{"Price":null}`:           "",
		`{"Price":{"note":null}}`:  "",
		`{"Price":{"Cents":null}}`: "null",
		`{"Size":[0,0]}`:           "",
		`{"Size":[0,null]}`:        "null",
		`{"Size":[0,0,30]}`:        "room for 2",
	} {
		wantError(t, body, DecodeRequest([]byte(body), new(quotes)), want)
		wantError(t, body+" behind an unmarshaler", DecodeRequest([]byte(body), new(defaulted)), want)
	}
	wantError(t, "stored", Decode([]byte(`{"Cents":"null"}`), new(quotes)), "null")
}
