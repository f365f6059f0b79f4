//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"
)

// portCustoms is a customs beside another member.
type portCustoms struct {
	Port string
	customs
}

func (p portCustoms) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"Port": p.Port, "regime": map[bool]string{false: "free", true: "bonded"}[p.code == 4711]})
}

func (p *portCustoms) UnmarshalJSON(data []byte) error {
	var read struct{ Port string }
	_ = json.Unmarshal(data, &read)
	p.Port = read.Port
	return p.customs.UnmarshalJSON(data)
}

// Nothing that is tried shows that the member is read, so it passes for one that is derived.
// No writer has marked it: it was saved before there were marks, or is another name for the number 0.
func TestBugLenientEnumPassesForDerived(t *testing.T) {
	if Decode([]byte(`{"Port":"Oslo","regime":"transit"}`), new(portCustoms)) == nil {
		t.Error("a name that a later release stored is read as another")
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
