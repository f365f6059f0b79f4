//go:build openbugs

package schema

import "testing"

func TestBugTypedReadZeroesARenamedOptional(t *testing.T) {
	var read struct {
		Cents int `json:",omitempty"`
	}
	if DecodeResponse([]byte(`{"Amount":900}`), &read) == nil {
		t.Errorf("a renamed amount is read as %d", read.Cents)
	}
}
