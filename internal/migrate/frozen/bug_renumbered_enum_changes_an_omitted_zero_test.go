package frozen_test

import (
	"slices"
	"testing"
)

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
