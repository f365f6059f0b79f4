package frozen

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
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

// warned is a binary state with a field that it works out as it reads.
type warned[T any] struct {
	books
	Warning T
}

var warning func() any

func (w *warned[T]) UnmarshalBinary(data []byte) error {
	w.Warning, _ = warning().(T)
	return w.books.UnmarshalBinary(data)
}

// checkWarned saves a state on each of some days, and reads it on each.
func checkWarned[T any](t *testing.T, days ...func() any) {
	t.Helper()
	days = append(days, func() any { return nil })
	for i, then := range days {
		for j, now := range days {
			warning = then
			state := warned[T]{books: books{900, 7}}
			state.Warning, _ = then().(T)
			data, err := EncodeState(&state)
			warning = now
			wantError(t, fmt.Sprintf("%T from day %d to %d", state, i, j), errors.Join(err, DecodeState(data, new(warned[T]))), "")
		}
	}
}

type overdue struct{ Days int }

func (o overdue) Error() string { return "overdue" }

// A reader has nothing to put in a nil interface, so it cannot find out that the form is the same without it.
func TestBugDerivedInterfaceStopsActor(t *testing.T) {
	checkWarned[any](t, func() any { return "overdue" }, func() any { return overdue{1} })
	checkWarned[error](t, func() any { return overdue{1} }, func() any { return &overdue{2} })
	checkWarned[[]error](t, func() any { return []error{overdue{1}} })
	checkWarned[map[string]any](t, func() any { return map[string]any{"days": 1} })
	checkWarned[*of[error]](t, func() any { return &of[error]{overdue{1}} })
	checkWarned[[2]of[error]](t, func() any { return [2]of[error]{{overdue{1}}, {}} }, func() any { return [2]of[error]{{overdue{1}}, {overdue{2}}} })
}

// Two releases of a state that does store an interface. The second has the two bytes the other way round.
type (
	holdUp         struct{ Why error }
	holdUpReversed holdUp
)

func (h *holdUp) MarshalBinary() ([]byte, error) {
	if _, is := h.Why.(overdue); is {
		return []byte{1}, nil
	}
	return []byte{0}, nil
}

func (h *holdUp) UnmarshalBinary(data []byte) error {
	if data[0] == 1 {
		h.Why = overdue{}
	}
	return nil
}

func (h *holdUpReversed) MarshalBinary() ([]byte, error) {
	data, err := (*holdUp)(h).MarshalBinary()
	return []byte{1 - data[0]}, err
}

func (h *holdUpReversed) UnmarshalBinary(data []byte) error {
	return (*holdUp)(h).UnmarshalBinary([]byte{1 - data[0]})
}

func TestNoStoredInterfacePassesForDerived(t *testing.T) {
	for _, why := range []error{nil, overdue{}} {
		data, err := EncodeState(&holdUp{why})
		wantError(t, why, errors.Join(err, DecodeState(data, new(holdUp))), "")
		wantError(t, why, DecodeState(data, new(holdUpReversed)), `"Why"`)
	}
}

// Two releases of a state whose first kind is written as nil is. In the second, that byte means nil.
type (
	holdUpAlways holdUp
	holdUpNever  holdUp
)

func (*holdUpAlways) MarshalBinary() ([]byte, error) { return []byte{0}, nil }
func (*holdUpNever) MarshalBinary() ([]byte, error)  { return []byte{0}, nil }
func (*holdUpNever) UnmarshalBinary([]byte) error    { return nil }

func (h *holdUpAlways) UnmarshalBinary([]byte) error {
	h.Why = overdue{}
	return nil
}

func TestAKindThatIsWrittenAsNilIsNotTakenForDerived(t *testing.T) {
	data, err := EncodeState(&holdUpAlways{overdue{}})
	wantError(t, "saving", err, "")
	wantError(t, "read as nil", DecodeState(data, new(holdUpNever)), `"Why"`)
}

func TestVersion3GetsNoVacanciesAndNoMarksOfMembers(t *testing.T) {
	warning = func() any { return "overdue" }
	data, err := EncodeState(&warned[any]{books{900, 7}, "overdue"})
	earlier := AsOfVersion3(data)
	wantError(t, "reading", errors.Join(err, DecodeState(earlier, new(warned[any]))), "")
	if _, digests := cutDigests(earlier); len(earlier) != len(data)-digestEntry || len(digests) == 0 {
		t.Errorf("%q became %q", data, earlier)
	}
	if got := AsOfVersion3([]byte("{\"a\"\t:\t\"HELD\",\"b\"\t\t:\"\\t:\"}")); string(got) != "{\"a\":\t\"HELD\",\"b\":\"\\t:\"}" {
		t.Errorf("got %q", got)
	}
}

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
