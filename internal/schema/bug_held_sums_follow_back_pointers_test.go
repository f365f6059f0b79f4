package schema

import (
	"encoding/json"
	"testing"
)

// Each of a consignment's crates points back at it.
type (
	consignment struct{ crates []*crate }
	crate       struct{ in *consignment }
)

func (c consignment) MarshalJSON() ([]byte, error) { return json.Marshal(of[int]{len(c.crates)}) }

func (c *consignment) UnmarshalJSON(data []byte) error {
	var count of[int]
	err := json.Unmarshal(data, &count)
	for range count.V {
		c.crates = append(c.crates, &crate{c})
	}
	return err
}

// To sum up the list again for each crate would take many minutes.
func TestBugHeldSumsFollowBackPointers(t *testing.T) {
	data, err := EncodeStamped(new(consignment))
	full := new(consignment)
	if err != nil || full.UnmarshalJSON([]byte(`{"V":300000}`)) != nil {
		t.Fatal(err)
	}
	WithHeldValues(data, full)
}
