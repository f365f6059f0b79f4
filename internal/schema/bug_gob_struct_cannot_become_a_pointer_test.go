//go:build openbugs

package schema

import "testing"

func TestBugGobStructCannotBecomeAPointer(t *testing.T) {
	wantFate(t, fits, gobbed[of[of[int]]]{of[of[int]]{of[int]{1}}}, new(gobbed[of[*of[int]]]))
	wantFate(t, fits, gobbed[of[[4]byte]]{of[[4]byte]{[4]byte{1}}}, new(gobbed[of[*[4]byte]]))
}
