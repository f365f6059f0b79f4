//go:build openbugs

package schema

import "testing"

// Nothing that is tried shows that the member is read, so it passes for one that is derived.
// No writer has marked this JSON, as none did before there were marks on members.
func TestBugLenientEnumPassesForDerived(t *testing.T) {
	if Decode([]byte(`{"regime":"transit"}`), new(customs)) == nil {
		t.Error("a name that a later release stored is read as another")
	}
}

// customsRenamed has another name for the number 0, which is its default.
type customsRenamed customs

func (c customsRenamed) MarshalJSON() ([]byte, error) {
	if c.code == 0 {
		return []byte(`{"regime":"transit"}`), nil
	}
	return customs(c).MarshalJSON()
}

func (c *customsRenamed) UnmarshalJSON(data []byte) error { return (*customs)(c).UnmarshalJSON(data) }

// Not even the writer can see that the member is read, so it gives it no mark. The number is read as it was saved, under another name.
func TestBugLenientEnumPassesForDerivedAtZero(t *testing.T) {
	data, err := Encode(customsRenamed{})
	if err != nil {
		t.Fatal(err)
	} else if Decode(data, new(customs)) == nil {
		t.Error("a later release's name for zero is read as another")
	}
}

// With all of them changed, the last two places hold what they did. By itself 100 is not tried, since it would meet 101.
func TestBugLenientEnumPassesForDerivedInASortedRun(t *testing.T) {
	regimeNames = map[int]string{99: "other", 100: "bonded", 101: "transit"}
	data, err := Encode(codeList[[]int]{"acme", []int{99, 99, 100, 101}})
	regimeNames = nil
	if err != nil {
		t.Fatal(err)
	} else if Decode(data, new(codeList[[]int])) == nil {
		t.Error("a sorted list of a later release's codes is read as another")
	}
}
