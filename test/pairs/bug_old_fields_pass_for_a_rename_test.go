package pairs

import (
	"testing"

	"github.com/keelhaul/keelhaul/test/pairs/play"
)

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
