package frozen

import "testing"

func TestBugUnionIsOnlyPartlyStamped(t *testing.T) {
	type (
		optionalRate struct {
			Rate *int `json:",omitempty"`
		}
		plainRate struct {
			Rate int `json:",omitempty"`
		}
	)
	if got, _ := checkedFateOf(savedToBeReadAs[plainRate](t, optionalRate{}), new(of[[]ledgerEntry])); got == fits {
		t.Error("within a union, a kind that is renamed reads an omitted nil as zero")
	}
}
