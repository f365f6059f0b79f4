package pairs

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/pairs/play"
)

// In each, a struct of another package lacks an unexported field, and has new ones in its place that write the same bytes.
func TestBugChangedFieldsPassForARename(t *testing.T) {
	replayAt(t, []uint{journal.Version},
		1041960, // one is removed and the next renamed, which looks like a rename of the first and a new field at the end
		1050606) // one takes the place of another, which looks like a new type for the same value
}

// The pairs of [TestBugChangedFieldsPassForARename], for values that have not been swept. To declare that they read each other's would be untrue.
func TestBugOldFieldsPassForARename(t *testing.T) {
	pairs := []Pair{Generate(1041960), Generate(1050606)}
	for i, report := range run(t, pairs, 10) {
		for fault, example := range report.Faults {
			if fault != play.LossOnItsWord {
				t.Error(describe(pairs[i], fault, example))
			}
		}
	}
}

// A binary state's field is renamed, and in the same release its form is changed or moved.
func TestBugRenamedFieldEscapesItsDigests(t *testing.T) {
	replay(t, 1002990, 1004427, 1008027, 1008230, 1033007)
}

// One release has a marshaler's second struct, whose members are not named like its fields, and the other has not. It also
// gives one field a pointer. No name says which of two pointers that is, and the other is nil.
func TestBugRenamedFieldsAreRefused(t *testing.T) { replay(t, 103206) }

// A field comes first in the form, and another is renamed. The old host reads a nested form as empty, and so writes other bytes before that one.
func TestBugShiftBesideARename(t *testing.T) { replay(t, 1504941) }

// Two unexported numbers beneath JSON methods are both renamed, and one loses its pointer as the other gains one.
func TestBugTradedPointersPassForARename(t *testing.T) { replay(t, 189729) }
