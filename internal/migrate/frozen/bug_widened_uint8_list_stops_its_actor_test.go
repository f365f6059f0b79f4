//go:build openbugs

package frozen

import "testing"

func TestBugWidenedUint8ListStopsItsActor(t *testing.T) {
	type status uint8
	if got, err := fate(t, of[[]status]{[]status{1, 255}}, new(of[[]int])); got != fits {
		t.Errorf("a widened number is refused: %v", err)
	}
}
