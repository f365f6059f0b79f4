//go:build openbugs

package disk

import "testing"

func TestBugSuddenlyFullDiskFreesNoItems(t *testing.T) {
	freeLayeredRows(t, tightDisk*5/8)
}
