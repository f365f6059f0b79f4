package frozen

import (
	"encoding/json"
	"testing"
)

// renamedBook is a runningBook under another name, so the writer cannot see which line has written a member.
type renamedBook struct {
	Owner string
	lines runningBook
}

func (b renamedBook) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Owner": b.Owner, "entries": b.lines})
}

func (b *renamedBook) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner   string
		Entries runningBook
	}
	err := json.Unmarshal(data, &read)
	*b = renamedBook{read.Owner, read.Entries}
	return err
}

func TestBugDerivedBalanceInRenamedListStopsActor(t *testing.T) {
	readADayLater(t, &renamedBook{"acme", runningBook{{5, 900}, {6, 0}, {7, 0}}})
}
