package frozen_test

import "testing"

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
