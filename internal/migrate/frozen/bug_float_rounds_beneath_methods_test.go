package frozen

import "testing"

func TestBugFloatRoundsAnIntegerBeneathMethods(t *testing.T) {
	var read own[of[float32]]
	if got, _ := checkedFate(t, own[of[int]]{of[int]{123456790}}, &read); got == fits {
		t.Errorf("beneath methods, 123456790 is read as %.0f", read.hidden.V)
	}
}
