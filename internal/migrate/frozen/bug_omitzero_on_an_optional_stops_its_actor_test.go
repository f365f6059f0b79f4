package frozen

import (
	"encoding/json"
	"testing"
)

// nullText is null unless it is valid, as the optionals of database drivers are.
type nullText struct {
	Text  string
	Valid bool
}

func (n nullText) MarshalJSON() ([]byte, error) {
	if !n.Valid {
		return []byte("null"), nil
	}
	return json.Marshal(n.Text)
}

func (n *nullText) UnmarshalJSON(data []byte) error {
	n.Valid = string(data) != "null"
	return json.Unmarshal(data, &n.Text)
}

func TestBugOmitzeroOnAnOptionalStopsItsActor(t *testing.T) {
	everywhere[of[nullText]](t, fits, zeroless[nullText]{})
	everywhere[omitting[nullText]](t, fits, zeroless[nullText]{})
	everywhere[zeroless[nullText]](t, fits, of[nullText]{})
}

func TestOptionalWhoseNullIsAValueNeedsItsOmitzero(t *testing.T) {
	wantFate(t, added, zeroless[maybe]{}, new(of[maybe]))
}
