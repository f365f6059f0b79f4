//go:build openbugs

package pairs

import "testing"

// The pairs of [TestBugChangedFieldsPassForARename], for values that have not been swept.
func TestBugOldFieldsPassForARename(t *testing.T) { replayAt(t, []uint{10}, 1041960, 1050606) }
