package clientjson

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
)

// scannedOffer has fields that refuse a copy in which the numbers are smaller.
type scannedOffer struct {
	Rate   *rate
	Scan   []byte
	Weight float32
	Ref    string // it has a checksum
	Days   int64
	Extra  any
	Legs   []struct{ Port string }
}

func (o *scannedOffer) UnmarshalJSON(data []byte) error {
	type plain scannedOffer
	err := json.Unmarshal(data, (*plain)(o))
	if o.Ref != "" && o.Ref != "12e45678" {
		return errors.New("bad checksum")
	}
	return err
}

func TestBugBytesFieldLetsAVastNumberThrough(t *testing.T) {
	zeros := strings.Repeat("0", 400)
	for _, field := range []string{`"Scan":"` + zeros + `"`, `"Weight":0.` + zeros + `e99`, `"Ref":"12e45678"`} {
		for more, want := range map[string]string{
			`"days":9007199254740993,"Extra":{"a":[1,null]},"Legs":[{"Port":""}]`: "",
			`"Dais":1`:                         "Dais",
			`"Legs":[{"Prot":"x"}]`:            "Prot",
			`"Days":null`:                      "null",
			`"Days":1,"days":2`:                "twice",
			`"Extra":{"a":[9007199254740993]}`: "round",
		} {
			if !strings.HasPrefix(field, `"Scan"`) { // the message takes no copy with small numbers
				want = "cannot be checked"
			}
			body := `{"Rate":"1e-9999999",` + field + `,` + more + `}`
			wantError(t, field[:8]+" and "+more, DecodeRequest([]byte(body), new(scannedOffer)), want)
		}
	}
}
