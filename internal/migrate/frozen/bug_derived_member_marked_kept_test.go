package frozen

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
)

// feesByKind only wraps a map, whose keys its clients choose. Beside that it writes a member from the clock.
type feesByKind struct{ cents map[string]int }

func (f feesByKind) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"kinds": f.cents, "late": booksDays})
}

func (f *feesByKind) UnmarshalJSON(data []byte) error {
	var read struct{ Kinds map[string]int }
	err := json.Unmarshal(data, &read)
	f.cents = read.Kinds
	return err
}

// summedDues only wraps a struct, and its member from the clock has the name of a field of that.
type summedDues struct{ Dues plainDues }

func (a summedDues) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Dues": a.Dues, "Days": a.Dues.Days + booksDays})
}

func (a *summedDues) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*struct{ Dues plainDues })(a))
}

func TestNameWithinAnOnlyFieldKeepsNoDerivedMember(t *testing.T) {
	t.Run("a key", func(t *testing.T) { readADayLater(t, &feesByKind{map[string]int{"late": 900, "dock": 5}}) })
	t.Run("a field", func(t *testing.T) { readADayLater(t, &summedDues{plainDues{900, 3}}) })
}

// runningBook stores the balance of its first line. Those of the others follow from that, and bear interest.
type (
	runningBook []runningLine
	runningLine struct{ fee, opening int }
)

func (b runningBook) MarshalJSON() ([]byte, error) {
	var lines []map[string]int
	for i, l := range b {
		lines = append(lines, map[string]int{"fee": l.fee, "balance": b[0].opening + i*booksDays})
	}
	return json.Marshal(lines)
}

func (b *runningBook) UnmarshalJSON(data []byte) error {
	var lines []map[string]any
	err := json.Unmarshal(data, &lines)
	for i, l := range lines {
		fee, _ := l["fee"].(float64)
		*b = append(*b, runningLine{fee: int(fee)})
		if balance, _ := l["balance"].(float64); i == 0 {
			(*b)[0].opening = int(balance)
		}
	}
	return err
}

func TestMemberDerivedFromItsNamesakeIsNotKept(t *testing.T) {
	readADayLater(t, &runningBook{{5, 900}, {6, 0}, {7, 0}})
}

// renamedFees has members of one name, but each holds its own number.
type renamedFees struct {
	Owner string
	lines []struct{ Cents int }
}

func (f renamedFees) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Owner": f.Owner, "entries": f.lines})
}

func (f *renamedFees) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner   string
		Entries []struct{ Cents int }
	}
	err := json.Unmarshal(data, &read)
	*f = renamedFees{read.Owner, read.Entries}
	return err
}

func TestNamesakesThatAreAllStoredAreKept(t *testing.T) {
	data, err := EncodeState(&renamedFees{lines: []struct{ Cents int }{{5}, {6}, {7}}})
	if err != nil || bytes.Count(data, []byte(`"Cents"`+keptMark+":")) != 3 {
		t.Errorf("%q, %v", data, err)
	}
}

// sortedRegimes is a renamed list of a lenient enum, which is sorted as it is written.
type sortedRegimes struct {
	Owner string
	codes []int
}

// regimeNames are those that the running release knows.
var regimeNames map[int]string

func (r sortedRegimes) MarshalJSON() ([]byte, error) {
	var entries []map[string]string
	for _, code := range slices.Sorted(slices.Values(r.codes)) {
		entries = append(entries, map[string]string{"regime": regimeNames[code]})
	}
	return json.Marshal(map[string]any{"Owner": r.Owner, "entries": entries})
}

func (r *sortedRegimes) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner   string
		Entries []map[string]any
	}
	err := json.Unmarshal(data, &read)
	*r = sortedRegimes{read.Owner, make([]int, len(read.Entries))}
	for i, entry := range read.Entries {
		for code, name := range regimeNames {
			if entry["regime"] == name {
				r.codes[i] = code
			}
		}
	}
	return err
}

func TestNamesakesInASortedListAreKept(t *testing.T) {
	regimeNames = map[int]string{0: "free", 4711: "bonded", 4712: "T1", 4713: "T5"}
	data, err := EncodeState(&sortedRegimes{"acme", []int{4712, 4713}})
	if err != nil {
		t.Fatal(err)
	}
	regimeNames = map[int]string{0: "free", 4711: "bonded"}
	var old sortedRegimes
	if Decode(data, &old) == nil {
		t.Errorf("an earlier release reads %q as %v", data, old.codes)
	}
}
