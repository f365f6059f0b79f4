package frozen

import (
	"encoding/json"
	"testing"
)

// Nothing that is tried shows that the member is read, and it passed for one that is derived.
// No writer has marked this JSON, as none did before there were marks on members.
func TestBugLoneMemberPassesForDerived(t *testing.T) {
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
func TestBugLoneMemberPassesForDerivedAtZero(t *testing.T) {
	data, err := Encode(customsRenamed{})
	if err != nil {
		t.Fatal(err)
	} else if Decode(data, new(customs)) == nil {
		t.Error("a later release's name for zero is read as another")
	}
}

// loneAge works its age out as it is read, and writes nothing else while it has no note.
type loneAge struct {
	note string
	days int
}

func (l loneAge) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Remark string `json:",omitempty"`
		Age    int
	}{l.note, l.days})
}

func (l *loneAge) UnmarshalJSON(data []byte) error {
	var read struct{ Remark string }
	err := json.Unmarshal(data, &read)
	*l = loneAge{read.Remark, booksDays}
	return err
}

func TestLoneMemberMayComeFromTheClock(t *testing.T) {
	wantFate(t, fits, loneAge{days: booksDays}, new(loneAge))
}
