package frozen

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

// timetable has its interval as a name, and takes one that it lacks for zero. It decodes its members into an M.
type timetable[M any] struct {
	interval int
	days     []int
}

func (r timetable[M]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"every": map[int]string{1: "day", 7: "week"}[r.interval]})
}

func (r *timetable[M]) UnmarshalJSON(data []byte) error {
	var members map[string]M
	err := json.Unmarshal(data, &members)
	r.interval = map[any]int{"day": 1, "week": 7}[members["every"]]
	r.days = stepsUntil(0, 14, r.interval)
	return err
}

// shifts steps by the difference of two members of different names.
type shifts struct{ start, length int }

func (s shifts) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]int{"from": s.start, "until": s.start + s.length})
}

func (s *shifts) UnmarshalJSON(data []byte) error {
	var read struct{ From, Until int }
	err := json.Unmarshal(data, &read)
	*s = shifts{read.From, read.Until - read.From}
	stepsUntil(0, 24, s.length)
	return err
}

// listed steps by the difference of its first two days. It decodes into an any, so a save must give it other days.
type listed struct {
	Owner string
	days  []int
}

func (l listed) MarshalJSON() ([]byte, error) { return stopPlan(l).MarshalJSON() }

func (l *listed) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner string
		Stops []map[string]any
	}
	err := json.Unmarshal(data, &read)
	*l = listed{Owner: read.Owner}
	for _, stop := range read.Stops {
		day, _ := stop["day"].(float64)
		l.days = append(l.days, int(day))
	}
	stepsUntil(0, 14, l.days[1]-l.days[0])
	return err
}

// stepped is written as that is, and keeps only its first day and its step.
type stepped struct{ first, step int }

func (s stepped) MarshalJSON() ([]byte, error) {
	return listed{days: []int{s.first, s.first + s.step}}.MarshalJSON()
}

func (s *stepped) UnmarshalJSON(data []byte) error {
	var l listed
	err := l.UnmarshalJSON(data)
	*s = stepped{l.days[0], l.days[1] - l.days[0]}
	return err
}

func TestSaveGivesNoOtherValueToAnUnmarshalerThatChecksKinds(t *testing.T) {
	weekly := timetable[string]{7, []int{0, 7, 14}}
	wantSaveToEnd(t, weekly)
	wantSaveToEnd(t, own[[]timetable[string]]{[]timetable[string]{weekly, weekly, weekly}})
	for hour := range 23 {
		wantSaveToEnd(t, shifts{hour, 1})
	}
	if data, err := Encode(weekly); err != nil || string(data) != "{\"every\"\t:\"week\"}" {
		t.Errorf("%q, %v", data, err)
	}
}

func TestSaveKeepsNamesakesInOrder(t *testing.T) {
	for day := range 120 {
		wantSaveToEnd(t, listed{"acme", []int{day, day + 1, day + 2}})
		wantSaveToEnd(t, stepped{day, 1})
	}
}

// reminders counts those so far as it is written.
type reminders struct{ interval int }

func (r reminders) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]int{"every": r.interval, "sent": len(stepsUntil(0, booksDays, r.interval))})
}

func (r *reminders) UnmarshalJSON(data []byte) error {
	var read struct{ Every int }
	err := json.Unmarshal(data, &read)
	r.interval = read.Every
	return err
}

func TestReadGivesNoMarshalerAStepOfZero(t *testing.T) {
	endless = 0
	if readADayLater(t, &reminders{1}); endless > 0 {
		t.Errorf("%d loops that would not end", endless)
	}
}
