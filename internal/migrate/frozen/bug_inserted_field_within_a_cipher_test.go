package frozen

import "testing"

func TestBugInsertedFieldWithinACipher(t *testing.T) {
	if got, _ := checkedFate(t, enciphered[handwritten[toll]]{handwritten[toll]{toll{Owed: 9}}}, new(enciphered[handwritten[feeInTheMiddle]])); got == fits {
		t.Error("a fee is made up from the length of a note")
	}
}
