package pairs

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
)

// In each, a struct of another package lacks an unexported field, and has new ones in its place that write the same bytes.
func TestBugChangedFieldsPassForARename(t *testing.T) {
	replayAt(t, []uint{journal.Version},
		1041960, // one is removed and the next renamed, which looks like a rename of the first and a new field at the end
		1050606) // one takes the place of another, which looks like a new type for the same value
}
