package frozen

import (
	"errors"
	"fmt"
	"testing"
)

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
