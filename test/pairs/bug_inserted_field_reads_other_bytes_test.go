//go:build openbugs

package pairs

import "testing"

func TestBugInsertedFieldReadsOtherBytes(t *testing.T) { replay(t, 1000271, 1000788) }
