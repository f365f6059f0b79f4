package frozen

import "testing"

func TestBugPackedBytesAreReadAsNumbers(t *testing.T) {
	wantFate(t, lost, of[[]byte]{[]byte{0, 0, 0, 0, 0, 0, 3, 132}}, new(of[[]int64]))
}
