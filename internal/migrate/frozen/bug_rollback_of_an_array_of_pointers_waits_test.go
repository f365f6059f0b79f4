//go:build openbugs

package frozen

import (
	"reflect"
	"testing"
)

// A release gives pointers to an array that is left out, takes a turn, and is rolled back.
func TestBugRollbackOfAnArrayOfPointersWaits(t *testing.T) {
	for _, c := range [][2]any{
		{zeroless[[2]omitting[int]]{}, zeroless[[2]omitting[*int]]{}},
		{zeroless[[2]int]{}, zeroless[[2]*int]{}},
	} {
		old, err := EncodeStamped(c[0])
		wantError(t, "the first save", err, "")
		data, err := EncodeStamped(c[1])
		wantError(t, "the second", err, "")
		if err := Decode(Replacing(old, data, reflect.TypeOf(c[1])), reflect.New(reflect.TypeOf(c[0])).Interface()); err != nil {
			t.Errorf("a sound change is refused: %v", err)
		}
	}
}
