package frozen

import "testing"

func TestBugInsertedFieldBeforeAChecksum(t *testing.T) {
	wantFate(t, added, checksummed[toll]{toll{Owed: 9}}, new(checksummed[feeInTheMiddle]))
}
