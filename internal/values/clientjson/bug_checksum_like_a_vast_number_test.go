package clientjson

import (
	"encoding/json"
	"testing"
)

func TestBugChecksumLikeAVastNumber(t *testing.T) {
	for body, want := range map[string]string{
		`{"Ref":"12e45678"}`:                           "",
		`{"Ref":"12e45678","Rate":"1.5","Days":45678}`: "",
		`{"Ref":"12e45678","Dais":1}`:                  "Dais",
	} {
		wantError(t, body, DecodeRequest([]byte(body), new(scannedOffer)), want)
	}
	// A number that only follows a letter is no exponent.
	wantError(t, "an invoice", DecodeRequest([]byte(`{"Ref":"INVOICE50000000","Number":50000000}`), new(numberedInvoice)), "")
}

type numberedInvoice struct {
	Ref    string
	Number int
}

func (n numberedInvoice) MarshalJSON() ([]byte, error) {
	type plain numberedInvoice
	return json.Marshal(plain(n))
}

func (n *numberedInvoice) UnmarshalJSON(data []byte) error {
	type plain numberedInvoice
	return json.Unmarshal(data, (*plain)(n))
}
