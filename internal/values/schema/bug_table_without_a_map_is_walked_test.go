//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// A listedQuote stores nothing of the package's list, to which its unmarshaler points.
type listedQuote struct{ rates *[]lineWithOptionalLimit }

var packageRates = []lineWithOptionalLimit{{}}

func (listedQuote) MarshalJSON() ([]byte, error) { return json.Marshal("quote") }

func (q *listedQuote) UnmarshalJSON([]byte) error {
	q.rates = &packageRates
	return nil
}

func TestBugTableWithoutAMapIsWalked(t *testing.T) {
	data, err := EncodeStamped(&of[listedQuote]{listedQuote{&packageRates}})
	if _, st := cutStamp(data); err != nil {
		t.Fatal(err)
	} else if len(st.unset) > 0 {
		t.Error("a save has looked into the list, and found its nil")
	}
}
