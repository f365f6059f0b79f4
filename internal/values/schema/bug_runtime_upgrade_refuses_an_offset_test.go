//go:build openbugs

package schema

import (
	"testing"
	"time"
)

// Releases before version 7 saved this, and lost the offset. To keep that would change what such a program reads.
func TestBugRuntimeUpgradeRefusesAnOffset(t *testing.T) {
	at := time.Date(2027, 3, 1, 8, 30, 0, 0, time.FixedZone("", 9*3600+60))
	if _, err := EncodeStamped(millis(at)); err != nil {
		t.Errorf("what the last release saved is refused: %v", err)
	}
}
