//go:build openbugs

package frozen

import (
	"testing"
	"time"
)

// The writer's machine is in Tokyo, and gob reads a time with the machine's offset in its zone.
func TestBugLocalTimeLosesItsOffset(t *testing.T) {
	defer func(was *time.Location) { time.Local = was }(time.Local)
	time.Local, readZone = time.FixedZone("JST", 9*3600), time.UTC
	var read rezoned
	if got, _ := checkedFateOf(savedAt10(t, gobbed[deadline]{deadline{dueInTokyo}}), &read); got == fits {
		t.Errorf("an old host replaces an offset: %v becomes %v", dueInTokyo, read.V.Due)
	}
}
