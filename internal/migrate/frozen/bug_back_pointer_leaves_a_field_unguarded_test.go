package frozen

import "testing"

// A tour has a cycle.
type (
	tour[Stop any] struct {
		Stop Stop
		back *tour[Stop]
	}
	touring[Stop any] struct{ Tour *tour[Stop] }
)

func (t *touring[Stop]) MarshalBinary() ([]byte, error) {
	return (&gobbed[Stop]{t.Tour.Stop}).MarshalBinary()
}

func (t *touring[Stop]) UnmarshalBinary(form []byte) error {
	var stop gobbed[Stop]
	err := stop.UnmarshalBinary(form)
	*t = touringOf(stop.V)
	return err
}

func touringOf[Stop any](stop Stop) touring[Stop] {
	t := &tour[Stop]{Stop: stop}
	t.back = t
	return touring[Stop]{t}
}

func TestBugBackPointerLeavesAFieldUnguarded(t *testing.T) {
	type (
		before struct{ Port int }
		after  struct{ Port, Fee int }
	)
	wantFateFromVersion9(t, added, touringOf(after{1, 250}), new(touring[before]))
	wantFate(t, fits, touringOf(after{1, 0}), new(touring[before]))
	wantFate(t, fits, touringOf(before{1}), new(touring[after]))
}
