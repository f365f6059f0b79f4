//go:build openbugs

package schema

import "testing"

func TestBugWidenedUint8ListIsRefusedBeneathMethods(t *testing.T) {
	if got, err := fate(t, own[of[[]uint8]]{of[[]uint8]{[]uint8{1}}}, new(own[of[[]int]])); got != fits {
		t.Errorf("a widened number is refused: %v", err)
	}
}
