//go:build openbugs

package schema

import "testing"

func TestBugInsertedFieldBeforeAChecksum(t *testing.T) {
	if got, _ := fate(t, checksummed[toll]{toll{Owed: 9}}, new(checksummed[feeInTheMiddle])); got == fits {
		t.Error("a fee is made up from the length of a note")
	}
}
