package frozen

import "testing"

// A field has been renamed, and is null. To read the one that is missing as zero would turn "no limit" into a limit of 0.
func TestBugNullRenameReadsAsZero(t *testing.T) {
	for _, into := range []any{new(fee), new(wrapped), new(own[fee])} {
		wantError(t, into, Decode([]byte(`{"Max":null}`), into), "renamed")
		wantError(t, into, Decode([]byte(`{"Cents":1,"Max":null}`), into), "")
	}
	// It has gained omitempty, and a neighbour.
	wantError(t, "no rename", Decode([]byte(`{"Max":null}`), new(own[struct {
		Max   *int `json:",omitempty"`
		Cents int
	}])), "")
}
