package schema

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"testing"
)

// notedStatement is a statement whose lines have a field without a member, so that their balances are changed and not taken away. It holds its own as a B.
type notedStatement[B int | string] struct {
	Lines   []notedLine
	opening B
}

type notedLine struct {
	Fee  int
	note string
}

func (s notedStatement[B]) MarshalJSON() ([]byte, error) {
	var plain statement
	for _, line := range s.Lines {
		plain.Lines = append(plain.Lines, struct{ Fee int }{line.Fee})
	}
	plain.opening, _ = strconv.Atoi(fmt.Sprint(s.opening))
	return plain.MarshalJSON()
}

func (s *notedStatement[B]) UnmarshalJSON(data []byte) error {
	var plain statement
	err := plain.UnmarshalJSON(data)
	s.Lines = nil
	for _, line := range plain.Lines {
		s.Lines = append(s.Lines, notedLine{Fee: line.Fee, note: "read"})
	}
	_, _ = fmt.Sscan(strconv.Itoa(plain.opening), &s.opening)
	return err
}

// statementOf has lines whose balances differ by a step today.
func statementOf[B int | string](lines, step int, opening B) *notedStatement[B] {
	return &notedStatement[B]{slices.Repeat([]notedLine{{step - booksDays, "read"}}, lines), opening}
}

func TestBalanceThatIsNextToAStoredOneStopsNoActor(t *testing.T) {
	for statementAt = range 3 {
		for _, statementQuoted = range []bool{false, true} {
			for _, step := range []int{1, -1, 0} {
				for _, opening := range []int{100, 9, -50} {
					t.Run(fmt.Sprint(statementAt, statementQuoted, step, opening), func(t *testing.T) { readADayLater(t, statementOf(3, step, opening)) })
				}
			}
		}
	}
}

func TestBalanceDeepInALongListStopsNoActor(t *testing.T) {
	statementAt, statementQuoted = 333, false
	readADayLater(t, statementOf(500, 50, 90000))
}

// codesUntilUnknown keeps its codes beside its list, and reads none after the first that is not among [regimeNames].
type codesUntilUnknown struct {
	Lines []notedLine
	codes [2]int
}

func (c codesUntilUnknown) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Lines": []map[string]int{{"procedure": c.codes[0]}, {"procedure": c.codes[1]}}})
}

func (c *codesUntilUnknown) UnmarshalJSON(data []byte) error {
	var read struct{ Lines []map[string]any }
	err := json.Unmarshal(data, &read)
	*c = codesUntilUnknown{Lines: make([]notedLine, 2)}
	for i, line := range read.Lines {
		code, _ := line["procedure"].(float64)
		if regimeNames[int(code)] == "" {
			break
		}
		c.codes[i] = int(code)
	}
	return err
}

func TestCodeThatIsHiddenByTheTryOfAnotherIsKept(t *testing.T) {
	regimeNames = map[int]string{71: "bonded", 70: "transit"}
	data, err := Encode(codesUntilUnknown{make([]notedLine, 2), [2]int{71, 70}})
	wantError(t, "saving", err, "")
	delete(regimeNames, 70)
	var read codesUntilUnknown
	if Decode(data, &read) == nil {
		t.Errorf("an earlier release reads %q as %v", data, read.codes)
	}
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

func TestSaveChangesNoNamesakeToAnother(t *testing.T) {
	countdownDay = func(tenths int) any { return float64(tenths) }
	for day := 3; day < 120; day++ {
		wantSaveToEnd(t, countdown{[]struct{ day int }{{day}, {}, {}}, 1})
	}
	countdownDay = func(tenths int) any { return float64(tenths) / 10 }
	wantSaveToEnd(t, countdown{[]struct{ day int }{{10}, {}}, 1}) // 1 and 0.9
}
