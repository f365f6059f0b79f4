package frozen

import "testing"

// The name grows by as many bytes as one of these fees takes.
func TestBugGobRenameOfTheSameLengthLosesAnAmount(t *testing.T) {
	type (
		first struct {
			Visits int
			Fee    laneFee `json:"fee"`
		}
		later struct {
			Visits  int
			FeeOwed laneFee `json:"fee"`
		}
	)
	for _, cents := range []int{50, 900, 25_000, 90_000} {
		if got, _ := fate(t, gobbed[first]{first{1, laneFee{Cents: cents}}}, new(gobbed[later])); got == fits {
			t.Errorf("a fee of %d is read as 0", cents)
		}
	}
}
