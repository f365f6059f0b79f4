package frozen_test

import (
	"errors"
	"slices"
	"testing"
)

// A barredStage can no longer write its zero. It reads the names in barredStages.
type barredStage int

var barredStages []string

func (s barredStage) MarshalText() ([]byte, error) {
	if s == 0 {
		return nil, errors.New("no stage")
	}
	return []byte(barredStages[s]), nil
}

func (s *barredStage) UnmarshalText(name []byte) error {
	*s = barredStage(slices.Index(barredStages, string(name)))
	if *s < 0 && barredStages[0] == "any other" {
		*s = 0
	} else if *s < 0 {
		return errors.New("no such stage")
	}
	return nil
}

func TestBugEnumCannotStopWritingItsZero(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, staged[oldStage]{0})
	barredStages = oldStages
	_, err := get[staged[barredStage]](d)
	wantNoError(t, "booked is still 0", err)

	for _, barredStages = range [][]string{{"", "booked", "shipped"}, {"", "shipped", "reserved"}, {"any other", "shipped"}} {
		_, err = get[staged[barredStage]](d)
		wantNewer(t, "booked would be read as no stage", err)
	}
}

// boxedStage is an enum that is a struct.
type boxedStage[T oldStage | newStage] struct{ stage T }

func (b boxedStage[T]) MarshalText() ([]byte, error) {
	return any(b.stage).(interface{ MarshalText() ([]byte, error) }).MarshalText()
}

func (b *boxedStage[T]) UnmarshalText(name []byte) error {
	return any(&b.stage).(interface{ UnmarshalText([]byte) error }).UnmarshalText(name)
}

// blankStage has an empty name for its zero.
type blankStage int

func (blankStage) MarshalText() ([]byte, error) { return nil, nil }
func (*blankStage) UnmarshalText([]byte) error  { return nil }

type leftOut[T any] struct {
	Stage T `json:",omitzero"`
}

func waitsForZero[Old, New any](t *testing.T, what string) {
	t.Helper()
	d := &depot{t: t, stamp: true}
	put(d, *new(Old))
	_, err := get[New](d)
	wantNewer(t, what, err)
	_, err = get[Old](d)
	wantNoError(t, what+", in the same release", err)
}

func readsZero[Old, New any](t *testing.T, what string) {
	t.Helper()
	d := &depot{t: t, stamp: true}
	put(d, *new(Old))
	_, err := get[New](d)
	wantNoError(t, what, err)
}

func TestBugEnumZeroStillChangesItsName(t *testing.T) {
	waitsForZero[leftOut[struct{ S oldStage }], leftOut[struct{ S newStage }]](t, "in an omitted struct")
	waitsForZero[leftOut[[2]oldStage], leftOut[[2]newStage]](t, "in an omitted array")
	waitsForZero[leftOut[boxedStage[oldStage]], leftOut[boxedStage[newStage]]](t, "an enum that is a struct")
	waitsForZero[staged[oldStage], staged[string]](t, "an enum that becomes a string")
	waitsForZero[staged[string], staged[oldStage]](t, "a string that becomes an enum")
	waitsForZero[staged[blankStage], staged[oldStage]](t, "a zero that gets a name")

	readsZero[staged[oldStage], staged[*oldStage]](t, "an enum that gains a pointer")
	readsZero[staged[string], staged[blankStage]](t, "a string that becomes an enum with an empty name")
	readsZero[staged[blankStage], staged[string]](t, "and the way back")
	readsZero[leftOut[oldStage], leftOut[boxedStage[oldStage]]](t, "the same name in a struct")
	readsZero[staged[[2]oldStage], staged[[2]newStage]](t, "an array that omitempty writes")
	readsZero[staged[struct{ S oldStage }], staged[struct{ S newStage }]](t, "a struct that omitempty writes")
}

// oldStage and newStage have the same names under other numbers.
type (
	oldStage int
	newStage int
)

var oldStages, newStages = []string{"booked", "shipped"}, []string{"draft", "booked", "shipped"}

func (s oldStage) MarshalText() ([]byte, error) { return []byte(oldStages[s]), nil }
func (s newStage) MarshalText() ([]byte, error) { return []byte(newStages[s]), nil }

func (s *oldStage) UnmarshalText(name []byte) error {
	*s = oldStage(slices.Index(oldStages, string(name)))
	return nil
}

func (s *newStage) UnmarshalText(name []byte) error {
	*s = newStage(slices.Index(newStages, string(name)))
	return nil
}

type staged[T any] struct {
	Stage T `json:",omitempty"`
}

func TestBugRenumberedEnumChangesAnOmittedZero(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, []staged[oldStage]{{1}, {0}})
	_, err := get[[]staged[newStage]](d)
	wantNewer(t, "booked would be read as draft", err)
	_, err = get[[]staged[oldStage]](d)
	wantNoError(t, "the same release", err)

	put(d, staged[oldStage]{1})
	if got, err := get[staged[newStage]](d); err != nil || got.Stage != 2 {
		t.Errorf("a name that is stored is read as %v, %v", got, err)
	}
}
