package clientjson

import (
	"bytes"
	"strings"
	"testing"
)

// slowReads counts how often a countedOffer has been given the number that a big.Rat is slow to read.
var slowReads int

type countedOffer struct{ scannedOffer }

func (o *countedOffer) UnmarshalJSON(data []byte) error {
	slowReads += bytes.Count(data, []byte("1e999999"))
	return o.scannedOffer.UnmarshalJSON(data)
}

func TestBugProbesRepeatASlowNumber(t *testing.T) {
	legs := strings.Repeat(`{"Port":"x"},`, 50) + "{}"
	for field, want := range map[string]string{
		`"Scan":"` + strings.Repeat("0", 400) + `"`: "",
		`"Ref":"12e45678"`:                          "cannot be checked",
	} {
		slowReads = 0
		wantError(t, field[:8], DecodeRequest([]byte(`{"Rate":"1e999999",`+field+`,"Legs":[`+legs+`]}`), new(countedOffer)), want)
		if slowReads != 1 {
			t.Errorf("beside %s, the number was read %d times, and only the handler's read needs it", field[:8], slowReads)
		}
	}
}
