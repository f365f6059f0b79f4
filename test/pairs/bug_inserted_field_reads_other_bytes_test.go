package pairs

import "testing"

func TestBugInsertedFieldReadsOtherBytes(t *testing.T) {
	replay(t, 1000271, 1000788, 1010340, 1010512, 1012283, 1014504,
		1032812, // within what was no struct
		1012490) // which reads the bytes of a removed field
}
