//go:build openbugs

package frozen

import (
	"testing"
	"time"
)

// The reader passes for one whose zone has new rules.
func TestBugReaderMovesATimeToItsZone(t *testing.T) {
	readZone = time.FixedZone("", 3600)
	var read rezoned
	if got, _ := checkedFateOf(savedAt10(t, gobbed[deadline]{deadline{dueInTokyo}}), &read); got == fits {
		t.Errorf("an old host replaces an offset: %v becomes %v", dueInTokyo, read.V.Due)
	}
}
