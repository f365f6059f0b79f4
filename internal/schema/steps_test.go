package schema

import (
	"encoding/json"
	"testing"
	"time"
)

// endless counts the loops that would never have ended.
var endless int

func stepsUntil(from, until, step int) (days []int) {
	for day := from; day <= until; day += step {
		if days = append(days, day); len(days) > 10_000 {
			endless++
			break
		}
	}
	return days
}

// sailings works out its days as it is read. The program never makes one without an interval.
type sailings struct {
	last, interval int
	days           []int
}

func (s sailings) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]int{"last": s.last, "every_days": s.interval})
}

func (s *sailings) UnmarshalJSON(data []byte) error {
	var members map[string]int
	err := json.Unmarshal(data, &members)
	*s = sailings{members["last"], members["every_days"], stepsUntil(0, members["last"], members["every_days"])}
	return err
}

// dunning has its interval as a text, and counts the reminders so far as it is written.
type dunning struct{ interval time.Duration }

func (d dunning) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"every": d.interval.String(), "sent": len(stepsUntil(0, 24*booksDays, int(d.interval.Hours())))})
}

func (d *dunning) UnmarshalJSON(data []byte) error {
	var read struct{ Every string }
	err := json.Unmarshal(data, &read)
	d.interval, _ = time.ParseDuration(read.Every)
	return err
}

func wantSaveToEnd(t *testing.T, value any) {
	t.Helper()
	endless = 0
	if _, err := Encode(value); err != nil || endless > 0 {
		t.Errorf("saving a %T: %v, and %d loops that would not end", value, err, endless)
	}
}

func TestSaveGivesNoMarshalerAStepOfZero(t *testing.T) {
	wantSaveToEnd(t, sailings{14, 7, []int{0, 7, 14}})
	wantSaveToEnd(t, []dunning{{48 * time.Hour}})
}

// wideRow has many members that no field is named for, and counts how often it is read.
type wideRow struct{ cells [20]int }

var wideReads int

func (w wideRow) MarshalJSON() ([]byte, error) {
	members := map[string]int{}
	for i, cell := range w.cells {
		members["column "+string(rune('a'+i))] = cell
	}
	return json.Marshal(members)
}

func (w *wideRow) UnmarshalJSON(data []byte) error {
	var members map[string]int
	err := json.Unmarshal(data, &members)
	for i := range w.cells {
		w.cells[i] = members["column "+string(rune('a'+i))]
	}
	wideReads++
	return err
}

func TestSaveReadsALargeStateOnlyAFewTimes(t *testing.T) {
	rows := make([]wideRow, 500)
	wideReads = 0
	if _, err := Encode(rows); err != nil || wideReads > 10*len(rows) {
		t.Errorf("%d reads of %d rows: %v", wideReads, len(rows), err)
	}
}
