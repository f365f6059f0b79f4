package frozen

import (
	"encoding/json"
	"strings"
	"testing"
)

// spaced is a lenient enum whose numbers are not consecutive. A later release has added "frozen".
type spaced struct{ level int }

func (s spaced) MarshalJSON() ([]byte, error) {
	if s.level == 10 {
		return []byte(`{"grade":"chilled"}`), nil
	}
	return []byte(`{"grade":"plain"}`), nil
}

func (s *spaced) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	if members["grade"] == "chilled" {
		s.level = 10
	}
	return err
}

// cargo is of two kinds. The grade of a reefer is a lenient enum, and that of any other is derived.
type cargo struct {
	Reefer bool
	level  int
}

func (c cargo) MarshalJSON() ([]byte, error) {
	grade := "today's"
	if c.Reefer {
		grade = grades[c.level]
	}
	return json.Marshal(map[string]any{"Reefer": c.Reefer, "grade": grade})
}

func (c *cargo) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	if c.Reefer = members["Reefer"] == true; c.Reefer && members["grade"] == "chilled" {
		c.level = 1
	}
	return err
}

func TestLenientEnumIsSeenWhereverItIs(t *testing.T) {
	wantError(t, "numbered in tens", Decode([]byte(`{"grade":"frozen"}`), new(spaced)), "as another")
	late := `{"N":6,"Fees":[` + strings.Repeat(`{"grade":"plain"},`, 5) + `{"grade":"frozen"}]}`
	wantError(t, "late in a list that cannot be cut down", Decode([]byte(late), new(counted[gradedFewer])), "as another")
	const dry = `{"Reefer":false,"grade":"yesterday's"}`
	wantError(t, "derived", Decode([]byte("["+dry+","+dry+"]"), new(own[[]cargo])), "")
	wantError(t, "after a kind that derives it", Decode([]byte("["+dry+`,{"Reefer":true,"grade":"frozen"}]`), new(own[[]cargo])), "as another")
}

// labelled keeps its label if it is manual, and derives it if not.
type labelled struct {
	Manual bool
	text   string
}

func (l labelled) MarshalJSON() ([]byte, error) {
	if !l.Manual {
		l.text = "today's"
	}
	return json.Marshal(map[string]any{"Manual": l.Manual, "label": l.text})
}

func (l *labelled) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	if l.Manual = members["Manual"] == true; l.Manual {
		l.text, _ = members["label"].(string)
	}
	return err
}

func TestAMemberThatOneKindKeepsMayBeDerivedInAnother(t *testing.T) {
	const stored = `[{"Manual":true,"label":"a"},{"Manual":false,"label":"b"},{"Manual":false,"label":"c"}]`
	wantError(t, stored, Decode([]byte(stored), new(own[[]labelled])), "")
}
