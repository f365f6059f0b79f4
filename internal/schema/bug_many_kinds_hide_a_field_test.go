//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// coded is of very many kinds, and one of them has no cents.
type coded struct {
	Kind  int `json:"kind"`
	Cents int `json:"cents,omitempty"`
}

func (c *coded) UnmarshalJSON(data []byte) error {
	type plain coded
	var head struct{ Kind int }
	if err := json.Unmarshal(data, &head); err != nil || head.Kind == 999 {
		c.Kind = head.Kind
		return err
	}
	return json.Unmarshal(data, (*plain)(c))
}

// A member that has had many values is taken for data, though it may name the kind of its element.
func TestBugManyKindsHideAField(t *testing.T) {
	stored := "[" + numbered(`{"kind":%d,"cents":0}`, 2*fewKinds) + `,{"kind":999,"cents":0}]`
	if Decode([]byte(stored), new(own[[]coded])) == nil {
		t.Error("a zero that a later release stored is dropped")
	}
}
