//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"
)

// chapters keeps the balance of every hundredth line beside its list.
type chapters struct {
	Lines    []notedLine
	openings [12]int
}

func (c chapters) MarshalJSON() ([]byte, error) {
	var lines []map[string]int
	for i := range c.Lines {
		lines = append(lines, map[string]int{"balance": c.openings[i/100] + i%100*(50+booksDays)})
	}
	return json.Marshal(map[string]any{"Lines": lines})
}

func (c *chapters) UnmarshalJSON(data []byte) error {
	var read struct{ Lines []map[string]any }
	err := json.Unmarshal(data, &read)
	*c = chapters{Lines: make([]notedLine, len(read.Lines))}
	for i := 0; i < len(read.Lines); i += 100 {
		balance, _ := read.Lines[i]["balance"].(float64)
		c.openings[i/100] = int(balance)
	}
	return err
}

// The tries run out before all of them are found.
func TestBugManyBalancesInALongListStopActor(t *testing.T) {
	state := chapters{Lines: make([]notedLine, 1200)}
	for i := range state.openings {
		state.openings[i] = (i + 1) * 1_000_000
	}
	readADayLater(t, &state)
}

// moodWire decodes and ignores a name from the clock, until a release sets wireMended.
type moodWire struct{ cents int }

func (w moodWire) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"amount": w.cents, "mood": []string{"calm", "cross"}[booksDays%2]})
}

func (w *moodWire) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, new(struct{ Mood string })); err != nil && !wireMended {
		return err
	}
	var read struct{ Amount int }
	err := json.Unmarshal(data, &read)
	w.cents = read.Amount
	return err
}

func TestBugReleaseThatIgnoresADerivedNameFreesNoActor(t *testing.T) {
	wireMended = false
	data, err := Encode(moodWire{900})
	wantError(t, "saving", err, "")
	booksDays, wireMended = booksDays+1, true
	if err := Decode(data, new(moodWire)); err != nil {
		t.Errorf("a day later a moodWire cannot be read: %v", err)
	}
}
