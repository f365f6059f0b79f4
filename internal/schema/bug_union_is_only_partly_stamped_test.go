//go:build openbugs

package schema

import "testing"

func TestBugUnionIsOnlyPartlyStamped(t *testing.T) {
	type (
		optionalRate struct {
			Rate *int `json:",omitempty"`
		}
		plainRate struct {
			Rate int `json:",omitempty"`
		}
		droppedRate struct {
			Rate Dropped `json:",omitzero"`
		}
	)
	if fateOfKind[plainRate](t, optionalRate{}) == fits {
		t.Error("within a union, an omitted nil is read as zero")
	}
	if fateOfKind[droppedRate](t, plainRate{3}) != fits {
		t.Error("within a union, a field cannot be dropped")
	}
}
