//go:build openbugs

package schema

import (
	"encoding/json"
	"fmt"
	"testing"
)

// An unmarshaler that decodes into an any objects to nothing, so only another value can show that it reads the member.
func TestBugSaveProbeHangs(t *testing.T) { wantSaveToEnd(t, timetable[any]{7, []int{0, 7, 14}}) }

// A name that the value holds as a number may be a step, so it is given as another kind. This unmarshaler then turns to its earlier form.
func TestBugSaveProbeHangsInAnEarlierForm(t *testing.T) {
	wantSaveToEnd(t, portForms{1, 7, []int{0, 7, 14}})
}

// portForms is a twoForms that holds its port as a number.
type portForms twoForms[int]

func (p portForms) MarshalJSON() ([]byte, error) {
	return twoForms[string]{map[int]string{1: "Oslo"}[p.port], p.interval, p.days}.MarshalJSON()
}

func (p *portForms) UnmarshalJSON(data []byte) error {
	var read twoForms[string]
	err := read.UnmarshalJSON(data)
	*p = portForms{map[string]int{"Oslo": 1}[read.port], read.interval, read.days}
	return err
}

// Texts that begin with a letter may be the names of an enum, so one is changed by itself, even to the next.
func TestBugSaveProbeHangsOnNumberedNames(t *testing.T) {
	countdownDay = func(week int) any { return fmt.Sprint("W", week) }
	wantSaveToEnd(t, countdown{[]struct{ day int }{{15}, {}}, 1})
}

// A carry makes 1.0 of 0.9, while 0.96 becomes 0.97.
func TestBugSaveProbeHangsOnUnevenFractions(t *testing.T) {
	wantSaveToEnd(t, bands{"acme", []float64{0.9, 0.96}})
}

// countdown keeps its last day in its first call, and its step, in tenths, beside the list.
type countdown struct {
	Calls []struct{ day int }
	step  int
}

// countdownDay is how the running release writes a day.
var countdownDay func(tenths int) any

func (c countdown) MarshalJSON() ([]byte, error) {
	var calls []map[string]any
	for i := range c.Calls {
		calls = append(calls, map[string]any{"on": countdownDay(c.Calls[0].day - i*c.step)})
	}
	return json.Marshal(map[string]any{"Calls": calls})
}

func (c *countdown) UnmarshalJSON(data []byte) error {
	var read struct{ Calls []struct{ On any } }
	err := json.Unmarshal(data, &read)
	days := make([]int, len(read.Calls))
	for i, call := range read.Calls {
		for days[i] < 200 && countdownDay(days[i]) != call.On {
			days[i]++
		}
	}
	*c = countdown{make([]struct{ day int }, len(days)), days[0] - days[1]}
	c.Calls[0].day = days[0]
	stepsUntil(0, 14, c.step)
	return err
}

// The proof that the later calls follow from the first changes the second day to the first.
func TestBugSaveProbeHangsOnACountdown(t *testing.T) {
	countdownDay = func(tenths int) any { return float64(tenths) }
	for day := 3; day < 120; day++ {
		wantSaveToEnd(t, countdown{[]struct{ day int }{{day}, {}, {}}, 1})
	}
	countdownDay = func(tenths int) any { return float64(tenths) / 10 }
	wantSaveToEnd(t, countdown{[]struct{ day int }{{10}, {}}, 1}) // 1 and 0.9
}
