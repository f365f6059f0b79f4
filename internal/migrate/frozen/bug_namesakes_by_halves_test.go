package frozen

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

func TestBalanceThatIsNextToOneHeldAsTextStopsNoActor(t *testing.T) {
	statementAt, statementQuoted = 0, false
	readADayLater(t, statementOf(3, -1, "90000"))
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
