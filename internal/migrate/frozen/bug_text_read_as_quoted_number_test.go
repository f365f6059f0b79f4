package frozen

import "testing"

type quoting[T any] struct {
	//lint:ignore SA5008 T is a number
	V T `json:",string"`
}

func TestBugTextReadAsQuotedNumberLosesItsZeros(t *testing.T) {
	everywhere[quoting[int64]](t, lost, of[string]{"0012345"})
	everywhere[quoting[*uint8]](t, lost, of[string]{"007"})
	everywhere[quoting[int64]](t, fits, of[string]{"-12345"})
	everywhere[quoting[float64]](t, lost, of[string]{"1.50"})
	everywhere[quoting[float64]](t, fits, of[string]{"1.5"})
	everywhere[quoting[float64]](t, fits, quoting[int]{100})
	wantFate(t, lost, quoting[float64]{0.123456789}, new(quoting[float32]))
	wantError(t, "without a stamp", Decode([]byte(`{"V":"007"}`), new(quoting[int])), "spelling")
}
