package frozen

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"testing"
)

type (
	droppedRate struct {
		Fee  int
		Rate Dropped `json:",omitzero"`
	}
	withRate    struct{ Fee, Rate int }
	withoutRate struct{ Fee int }
)

// twoKinds has JSON methods around two interfaces.
type twoKinds[A, B any] struct{ Kinds [2]any }

func (k twoKinds[A, B]) MarshalJSON() ([]byte, error) { return json.Marshal(k.Kinds) }

func (k *twoKinds[A, B]) UnmarshalJSON(data []byte) error {
	var (
		a A
		b B
	)
	err := json.Unmarshal(data, &[2]any{&a, &b})
	k.Kinds = [2]any{a, b}
	return err
}

// A feeInCents writes a member of another name than its field's.
type feeInCents struct{ Cents int }

func (f feeInCents) MarshalJSON() ([]byte, error) { return json.Marshal(withoutRate{f.Cents}) }

func (f *feeInCents) UnmarshalJSON(data []byte) error {
	var w withoutRate
	err := json.Unmarshal(data, &w)
	f.Cents = w.Fee
	return err
}

func TestBugDroppedInOneKindErasesAnothersField(t *testing.T) {
	both := twoKinds[withRate, withRate]{[2]any{withRate{9, 3}, withRate{9, 4}}}
	wantFate(t, added, both, new(twoKinds[droppedRate, withoutRate]))
	wantFate(t, added, both, new(twoKinds[droppedRate, feeInCents]))
}

// The reader has dropped a field of that name from another struct.
func TestBugDroppedNamesakeHidesAPointerToZero(t *testing.T) {
	type (
		tidied struct {
			Gone Dropped `json:"Owner,omitzero"`
			Fee  int
		}
		later struct {
			Hidden ownedBy[int, *of[int]] `json:"-"`
			Other  tidied
		}
		earlier struct {
			Hidden of[int] `json:"-"`
			Other  tidied
		}
	)
	stored := later{Hidden: ownedBy[int, *of[int]]{900, &of[int]{}}}
	if got, _ := checkedFateOf(savedAt10(t, gobbed[later]{stored}), new(gobbed[earlier])); got == fits {
		t.Error("an old host drops the field of a struct, which pointed to zero")
	}
}

// anyPort lets a struct that is declared in a function be a key in JSON.
type anyPort struct{}

func (anyPort) MarshalText() ([]byte, error) { return []byte("port"), nil }

// besideTaxed has an E and an entry with a tax, in interfaces.
type besideTaxed[E any] struct{ Entries [2]any }

type dutiable struct{ Fee, Tax laneFee }

func (b *besideTaxed[E]) MarshalBinary() ([]byte, error) {
	return (&gobbed[ownedBy[E, dutiable]]{ownedBy[E, dutiable]{b.Entries[0].(E), b.Entries[1].(dutiable)}}).MarshalBinary()
}

func (b *besideTaxed[E]) UnmarshalBinary(form []byte) error {
	var read gobbed[ownedBy[E, dutiable]]
	err := read.UnmarshalBinary(form)
	b.Entries = [2]any{read.V.V, read.V.Owner}
	return err
}

func TestBugNamesakeHidesAFieldOfAHeldType(t *testing.T) {
	type (
		entry struct{ Fee laneFee }
		lane  struct {
			anyPort
			Port int
		}
		oldEntry = entry
		oldLane  = lane
	)
	fee := laneFee{900, 1}
	other := dutiable{fee, fee}
	{
		type ( // of the same names, as in the next release
			entry struct{ Fee, Tax laneFee }
			lane  struct {
				anyPort
				Port, Currency int
			}
		)
		wantFateFromVersion10(t, added, besideTaxed[entry]{[2]any{entry{fee, fee}, other}}, new(besideTaxed[oldEntry]))
		wantFateFromVersion10(t, added, zipped[map[lane]laneFee]{map[lane]laneFee{{Port: 1, Currency: 1}: fee}}, new(zipped[map[oldLane]laneFee]))

		// Nothing is lost by these.
		wantFateFromVersion10(t, fits, besideTaxed[entry]{[2]any{entry{Fee: fee}, other}}, new(besideTaxed[oldEntry]))
		wantFateFromVersion10(t, fits, besideTaxed[oldEntry]{[2]any{oldEntry{fee}, other}}, new(besideTaxed[entry]))
		wantFateFromVersion10(t, fits, zipped[map[lane]laneFee]{map[lane]laneFee{{Port: 1}: fee}}, new(zipped[map[oldLane]laneFee]))
		wantFateFromVersion10(t, fits, zipped[map[oldLane]laneFee]{map[oldLane]laneFee{{Port: 1}: fee}}, new(zipped[map[lane]laneFee]))
	}
}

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

// codeList has codes that are among [regimeNames], and takes any other for 99. It keeps them sorted or, if it is of an int, as the digits of that.
type codeList[C int | []int] struct {
	Owner string
	codes C
}

func (c codeList[C]) MarshalJSON() ([]byte, error) {
	codes, _ := any(c.codes).([]int)
	for packed, _ := any(c.codes).(int); packed > 0; packed /= 100 {
		codes = append(codes, packed%100)
	}
	var entries []map[string]int
	for _, code := range codes {
		entries = append(entries, map[string]int{"procedure": code})
	}
	return json.Marshal(map[string]any{"Owner": c.Owner, "entries": entries})
}

func (c *codeList[C]) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner   string
		Entries []map[string]any
	}
	err := json.Unmarshal(data, &read)
	*c = codeList[C]{Owner: read.Owner}
	scale, lost := 1, false
	for _, entry := range read.Entries {
		number, _ := entry["procedure"].(float64)
		code := int(number)
		if regimeNames[code] == "" || lost {
			code = 99
		}
		switch codes := any(&c.codes).(type) {
		case *[]int:
			*codes = append(*codes, code)
			slices.Sort(*codes)
		case *int:
			*codes, scale, lost = *codes+scale*code, scale*100, code == 99 // it reads none after that
		}
	}
	return err
}

func wantCodesRefusedWithout[C int | []int](t *testing.T, codes C, lacking ...int) {
	t.Helper()
	data, err := Encode(codeList[C]{"acme", codes})
	wantError(t, "saving", err, "")
	for _, code := range lacking {
		delete(regimeNames, code)
	}
	var read codeList[C]
	if Decode(data, &read) == nil {
		t.Errorf("an earlier release reads %q as %v", data, read.codes)
	}
}

func TestCodesThatShareANumberAreKept(t *testing.T) {
	regimeNames = map[int]string{72: "bonded", 73: "transit"}
	wantCodesRefusedWithout(t, 72_73, 72)
}

func TestSortedCodesThatACarryOnlyRotatesAreKept(t *testing.T) {
	regimeNames = map[int]string{99: "other", 100: "bonded", 101: "transit"}
	wantCodesRefusedWithout(t, []int{99, 100, 101}, 100, 101)
}

// roundTrip stores the day of each call that has been made. That of any other follows from the last of those, and from the clock.
type roundTrip struct{ Calls []roundTripCall }

type roundTripCall struct {
	Made bool
	on   int
}

func (v roundTrip) MarshalJSON() ([]byte, error) {
	var calls []map[string]any
	last := 0
	for _, call := range v.Calls {
		day := last + booksDays
		if call.Made {
			day, last = call.on, call.on
		}
		calls = append(calls, map[string]any{"Made": call.Made, "day": day})
	}
	return json.Marshal(map[string]any{"Calls": calls})
}

func (v *roundTrip) UnmarshalJSON(data []byte) error {
	var read struct{ Calls []map[string]any }
	err := json.Unmarshal(data, &read)
	v.Calls = make([]roundTripCall, len(read.Calls))
	for i, call := range read.Calls {
		if day, _ := call["day"].(float64); call["Made"] == true {
			v.Calls[i] = roundTripCall{true, int(day)}
		}
	}
	return err
}

func TestEstimatesAmongStoredDaysStopNoActor(t *testing.T) {
	var state roundTrip
	for i := range 300 {
		state.Calls = append(state.Calls, roundTripCall{true, 1 + i*(booksDays+1)}, roundTripCall{})
	}
	readADayLater(t, &state)
}
