package frozen_test

// Inside a type that has its own marshaler, a stored field that the type lacks fails the turn even
// if it is false, 0 or "". It may be a pointer's, for which "no" is not "not yet decided".

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

type (
	// clearanceOld has the usual pair of methods, in which a program adds a default or a derived field.
	clearanceOld struct{ Box string }
	clearanceNew struct {
		Box      string
		Approved *bool `json:",omitzero"`
	}
)

func (c clearanceOld) MarshalJSON() ([]byte, error) {
	type plain clearanceOld
	return json.Marshal(plain(c))
}

func (c *clearanceOld) UnmarshalJSON(data []byte) error {
	type plain clearanceOld
	return json.Unmarshal(data, (*plain)(c))
}

func TestBugMarshalerDropsZero(t *testing.T) {
	stored, err := frozen.Encode(clearanceNew{Box: "b1", Approved: new(false)})
	if err != nil {
		t.Fatal(err)
	}
	var old clearanceOld
	if err := frozen.DecodeState(stored, &old); err != nil {
		return // the old host leaves the actor alone
	}
	saved, _ := frozen.EncodeState(&old)
	t.Errorf("the new release stored %s, and a turn on an old host saves %s", stored, saved)
}
