//go:build openbugs

package disk

import "testing"

func TestBugRewriteRunsOutOfRoom(t *testing.T) {
	for _, ofReserve := range []int64{4 << 20, 6 << 20} {
		freeLayeredRows(t, tightDisk-tightReserve+ofReserve)
	}
}
