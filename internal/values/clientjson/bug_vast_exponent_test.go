package clientjson

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"
)

// rate is a big.Float that panics where that would take for ever.
type rate struct{ f big.Float }

func (r *rate) UnmarshalJSON(data []byte) error {
	text, _ := tree(data).(string)
	if text == "" {
		text = string(data)
	}
	return r.f.UnmarshalText([]byte(text))
}

func (r *rate) MarshalJSON() ([]byte, error) {
	if exponent := r.f.MantExp(nil); max(exponent, -exponent) > 1000 {
		panic("a vast number is being written out")
	}
	return json.Marshal(&r.f)
}

// offer has a default.
type offer struct {
	Rates []*rate
	Ref   string
	Days  int
}

func (o *offer) UnmarshalJSON(data []byte) error {
	type plain offer
	o.Days = 30
	return json.Unmarshal(data, (*plain)(o))
}

func TestBugVastExponentIsNeverWrittenOut(t *testing.T) {
	for _, number := range []string{`"1e-9999999"`, `1E+600000000`, `"1e60000000\u0030"`, `"0x1p99999999"`, `"-.5e9_999_999"`, `"0.` + strings.Repeat("0", 5000) + `1"`} {
		wantError(t, number, DecodeRequest([]byte(`{"V":`+number+`}`), new(of[*rate])), "")
		var got offer
		wantError(t, number, DecodeRequest([]byte(`{"Rates":[`+number+`],"Ref":"12e45678"}`), &got), "")
		var want rate
		wantError(t, number, want.UnmarshalJSON([]byte(number)), "")
		if exponent := got.Rates[0].f.MantExp(nil); got.Rates[0].f.Cmp(&want.f) != 0 || got.Ref != "12e45678" {
			t.Errorf("%s: the handler got the exponent %d and the text %s", number, exponent, got.Ref)
		}
		wantError(t, number, DecodeRequest([]byte(`{"Rates":[`+number+`],"Dais":1}`), new(offer)), "Dais")
	}
}
