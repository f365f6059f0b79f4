package frozen

import "testing"

func TestBugFloatRoundsAStoredInteger(t *testing.T) {
	wantFate(t, lost, of[int]{123456790}, new(of[float32]))
	wantFate(t, lost, of[map[string][]int64]{map[string][]int64{"k": {7, -123456790}}}, new(of[map[string][]*float32]))
	wantFate(t, lost, of[int64]{1152921504606847000}, new(of[float64]))
	wantFate(t, lost, of[int64]{1152921504606847000}, new(of[any]))

	wantFate(t, fits, of[int]{100_000_000}, new(of[float32]))
	wantFate(t, fits, of[int]{123456790}, new(of[float64]))
	wantFate(t, fits, of[float32]{123456792}, new(struct {
		V    float32
		Note string
	}))
}
