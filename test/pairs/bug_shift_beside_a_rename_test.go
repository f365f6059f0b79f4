package pairs

import "testing"

// A field comes first in the form, and another is renamed. The old host reads a nested form as empty, and so writes other bytes before that one.
func TestBugShiftBesideARename(t *testing.T) { replay(t, 1504941) }
